"""Sends HTTP requests, and repeats them unchanged on the next node."""

import json
import os
import random
import re
import ssl
import time
import uuid
from collections.abc import Callable, Generator, Mapping, Sequence
from contextlib import closing, suppress
from decimal import Decimal
from http.client import HTTPConnection, HTTPException, HTTPResponse, HTTPSConnection
from typing import Any, TypeVar
from urllib.parse import urlencode

from ._pool import ConnectionPool

_CONNECT_TIMEOUT_SECONDS = 3.0
# A node retries for 15 s before it answers, and a consistent search adds a wait of its own.
_RESPONSE_TIMEOUT_SECONDS = 20.0
_MAX_BACKOFF_SECONDS = 2.0
# A node's limit. On a slow link, its refusal of a larger body would look like a lost connection.
_MAX_BODY_BYTES = 32 << 20
# A paused node must not use up a lease. The timeout doubles with each attempt, for a slow cluster.
_FIRST_LEASE_TIMEOUT_SECONDS = 1.0
# Starts the strings that stand for decimals. It never leaves this module.
_DECIMAL_MARKER = uuid.uuid4().hex
_MARKED_DECIMAL = re.compile(f'"{_DECIMAL_MARKER}([^"]+)"')

_T = TypeVar("_T")


class PinlogError(Exception):
    """A refusal, or the last failure before the timeout.

    Unless `final` is true, the request may have taken effect: repeat it with `request_id`.
    """

    def __init__(self, failure: Mapping[str, Any]) -> None:
        super().__init__(failure)
        self.code: str = failure["code"]
        self.message: str = failure["message"]
        self.reason: str = failure.get("reason", "")
        self.retryable: bool = failure.get("retryable", False)
        self.final: bool = failure.get("final", False)
        self.request_id: str | None = None

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


def format_path(path: str, **query: object) -> str:
    """Omits the parameters that are None or False."""
    present = {
        name: "true" if value is True else value
        for name, value in query.items()
        if value is not None and value is not False
    }
    return f"{path}?{urlencode(present)}" if present else path


class Transport:
    """Thread-safe."""

    def __init__(
        self, addresses: Sequence[str], token: str, ca_file: str, timeout_seconds: float
    ) -> None:
        if not addresses or any("/" in address for address in addresses):
            raise ValueError(f"Expected addresses of the form HOST:PORT, found {addresses}")
        self._addresses = addresses
        self._node_index = random.randrange(len(addresses))
        # A token is never sent in plaintext.
        self._tls = ssl.create_default_context(cafile=ca_file or None) if ca_file or token else None
        self._headers = {"Authorization": f"Bearer {token}"} if token else {}
        self._timeout_seconds = timeout_seconds
        self._pools = [ConnectionPool() for _ in addresses]

    def close(self) -> None:
        for pool in self._pools:
            pool.close_connections()

    def send_request(
        self,
        method: str,
        path: str,
        body: Mapping[str, Any] | None = None,
        *,
        wait_seconds: float = 0,
        headers: Mapping[str, str] | None = None,
        holds_lease: bool = False,
    ) -> Any:
        """`wait_seconds` is how long the request asks the node to wait.

        With `holds_lease`, the request leaves an unresponsive node sooner.
        """
        content = None if body is None else _format_json(body)
        if content is not None and len(content) > _MAX_BODY_BYTES:
            message = f"Expected a body of at most {_MAX_BODY_BYTES} bytes, found {len(content)}"
            raise PinlogError({"code": "LIMIT_EXCEEDED", "message": message})

        def attempt_request(node_index: int, timeout_seconds: float) -> Any:
            pool = self._pools[node_index]
            connection = pool.take_connection() or self._create_connection(node_index)
            try:
                response = self._exchange(
                    connection, method, path, content, headers or {}, timeout_seconds
                )
                result = json.loads(response.read())
            except BaseException:
                connection.close()
                raise
            pool.return_connection(connection)
            return result

        timeout_seconds = _FIRST_LEASE_TIMEOUT_SECONDS if holds_lease else _RESPONSE_TIMEOUT_SECONDS
        return self._retry_request(attempt_request, wait_seconds, timeout_seconds)

    def read_lines(self, path: str, headers: Mapping[str, str]) -> Generator[str, None, None]:
        """Yields the complete lines of a response, until it ends or its connection fails.

        The next request then goes to another node. In a forked process, the response ends at once.
        """

        def attempt_request(
            node_index: int, timeout_seconds: float
        ) -> tuple[int, HTTPConnection, HTTPResponse]:
            connection = self._create_connection(node_index)
            try:
                response = self._exchange(connection, "GET", path, None, headers, timeout_seconds)
            except BaseException:
                connection.close()
                raise
            return node_index, connection, response

        process_id = os.getpid()
        node_index, connection, response = self._retry_request(
            attempt_request, 0, _RESPONSE_TIMEOUT_SECONDS
        )
        with closing(connection), response, suppress(OSError, HTTPException):
            while process_id == os.getpid() and (line := response.readline()).endswith(b"\n"):
                yield line.decode().rstrip("\r\n")
        self._leave_node(node_index)

    def _leave_node(self, node_index: int) -> None:
        if self._node_index == node_index:
            self._node_index = (node_index + 1) % len(self._addresses)

    def _create_connection(self, node_index: int) -> HTTPConnection:
        address = self._addresses[node_index]
        if self._tls is None:
            return HTTPConnection(address)
        return HTTPSConnection(address, context=self._tls)

    def _exchange(
        self,
        connection: HTTPConnection,
        method: str,
        path: str,
        content: bytes | None,
        headers: Mapping[str, str],
        timeout_seconds: float,
    ) -> HTTPResponse:
        if connection.sock is None:
            connection.timeout = min(_CONNECT_TIMEOUT_SECONDS, timeout_seconds)
            connection.connect()
        connection.sock.settimeout(timeout_seconds)
        connection.request(method, path, content, {**self._headers, **headers})
        response = connection.getresponse()
        if response.status >= 300:
            raise _parse_error(response.status, response.read())
        return response

    def _retry_request(
        self,
        attempt_request: Callable[[int, float], _T],
        wait_seconds: float,
        timeout_seconds: float,
    ) -> _T:
        deadline = time.monotonic() + wait_seconds + self._timeout_seconds
        backoff_seconds = 0.02
        may_have_executed = False
        unverified_indexes: set[int] = set()
        while True:
            node_index = self._node_index
            remaining_seconds = max(0.1, deadline - time.monotonic())
            try:
                return attempt_request(
                    node_index, min(wait_seconds + timeout_seconds, remaining_seconds)
                )
            except PinlogError as refusal:
                error = refusal
            except (OSError, HTTPException) as cause:
                # The node's other connections have probably failed too.
                self._pools[node_index].close_connections()
                timeout_seconds = min(2 * timeout_seconds, _RESPONSE_TIMEOUT_SECONDS)
                if isinstance(cause, ssl.SSLCertVerificationError):
                    unverified_indexes.add(node_index)
                error = PinlogError(
                    {
                        "code": "UNAVAILABLE",
                        "message": f"Node {self._addresses[node_index]}: {cause!r}",
                        "retryable": len(unverified_indexes) < len(self._addresses),
                    }
                )
                error.__cause__ = cause
            if not error.retryable or error.reason == "TOO_MANY_REFUSALS":
                raise error
            # A caller may route by this error, which says nothing about an unanswered attempt.
            if error.code == "NOT_CUT_OVER" and not may_have_executed:
                raise error
            may_have_executed |= error.code == "UNAVAILABLE" and not isinstance(
                error.__cause__, ConnectionRefusedError
            )
            self._leave_node(node_index)
            if time.monotonic() + backoff_seconds >= deadline:
                raise error
            time.sleep(random.uniform(backoff_seconds / 2, backoff_seconds))
            backoff_seconds = min(2 * backoff_seconds, _MAX_BACKOFF_SECONDS)


def _format_json(body: Mapping[str, Any]) -> bytes:
    """Writes a Decimal as a number, with all its digits."""

    def mark_decimal(value: object) -> str:
        if isinstance(value, Decimal) and value.is_finite():
            return f"{_DECIMAL_MARKER}{value}"
        raise TypeError(f"Expected a JSON value or a finite Decimal, found {value!r:.100}")

    text = json.dumps(body, allow_nan=False, default=mark_decimal)
    return _MARKED_DECIMAL.sub(r"\1", text).encode()


def _parse_error(status: int, body: bytes) -> PinlogError:
    """A proxy's error has another form than a node's."""
    try:
        return PinlogError(json.loads(body))
    except (ValueError, KeyError, TypeError):
        retryable = status in (429, 502, 503, 504)
        return PinlogError(
            {
                "code": "UNAVAILABLE" if retryable else "INTERNAL",
                "message": f"Expected a Pinlog response, found HTTP {status}: {body[:200]!r}",
                "retryable": retryable,
            }
        )
