"""One method for each operation of the HTTP API."""

import json
import os
import time
import uuid
from collections.abc import Generator, Iterator, Mapping, Sequence
from contextlib import closing
from typing import Any, Self, cast
from urllib.parse import quote

from ._transport import PinlogError, Transport, format_path
from ._types import (
    Batch,
    Change,
    ChangePage,
    ConsumerGroup,
    Effect,
    Event,
    Head,
    Heartbeat,
    SearchPage,
    SignalResult,
    Start,
    Status,
    Workflow,
)

# Longer waits are a sequence of requests, which bounds the delay after a node has stopped.
_MAX_WAIT_SECONDS = 20.0
_CONSISTENT_SEARCH_SECONDS = 30.0
_RECONNECT_DELAY_SECONDS = 0.1


class Client:
    """A client that threads and forked processes may share. It repeats a failed request, with its
    request ID, on the next node.

    `addresses` are comma-separated HOST:PORT pairs. The defaults are those of the command line:
    PINLOG_ADDRESS, PINLOG_TOKEN and PINLOG_CA_FILE. `timeout_seconds` bounds a request's retries.
    """

    def __init__(
        self,
        addresses: str | None = None,
        *,
        token: str | None = None,
        ca_file: str | None = None,
        timeout_seconds: float = 60,
    ) -> None:
        if addresses is None:
            addresses = os.environ.get("PINLOG_ADDRESS", "127.0.0.1:7400")
        self._transport = Transport(
            [address.strip() for address in addresses.split(",") if address.strip()],
            (os.environ.get("PINLOG_TOKEN", "") if token is None else token).strip(),
            os.environ.get("PINLOG_CA_FILE", "") if ca_file is None else ca_file,
            timeout_seconds,
        )

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._transport.close()

    def send_signal(
        self,
        stream_id: str,
        signal: Event,
        *,
        request_id: str | None = None,
        wait_seconds: float = 0,
        headers: Mapping[str, str] | None = None,
        final_if_not_cut_over: bool = False,
    ) -> SignalResult:
        """Applies `signal` once, and waits up to `wait_seconds` for a deferred reply.

        Without `request_id`, a random one covers the retries of this call. `headers` may hold
        `traceparent` and `tracestate`. With `final_if_not_cut_over`, NOT_CUT_OVER is final, so that
        the caller can write to the legacy database instead.
        """
        body = {"requestId": _choose_request_id(request_id), **_format_event(signal)}
        if final_if_not_cut_over:
            body["finalIfNotCutOver"] = True
        for wait in _divide_wait(wait_seconds):
            path = format_path(f"/v1/workflows/{_encode(stream_id)}/signals", waitMs=_to_ms(wait))
            result = self._send_step(path, body, wait, headers)
            if result.get("replyStatus") != "PENDING":
                break
        return result

    def request_cancellation(
        self, stream_id: str, reason: str = "", *, request_id: str | None = None
    ) -> SignalResult:
        """Asks the workflow's logic to cancel."""
        body = {"requestId": _choose_request_id(request_id), "reason": reason}
        return self._send_step(f"/v1/workflows/{_encode(stream_id)}/request-cancel", body)

    def cancel_workflow(
        self, stream_id: str, reason: str = "", *, request_id: str | None = None
    ) -> SignalResult:
        """Closes the workflow without running its logic."""
        body = {"requestId": _choose_request_id(request_id), "reason": reason}
        return self._send_step(f"/v1/workflows/{_encode(stream_id)}/cancel", body)

    def get_workflow(self, stream_id: str) -> Workflow:
        path = f"/v1/workflows/{_encode(stream_id)}"
        return cast(Workflow, self._transport.send_request("GET", path))

    def await_result(self, stream_id: str, wait_seconds: float) -> Workflow | None:
        """Returns the closed workflow, or None if it is still open after `wait_seconds`."""
        for wait in _divide_wait(wait_seconds):
            path = format_path(f"/v1/workflows/{_encode(stream_id)}/result", waitMs=_to_ms(wait))
            result = self._transport.send_request("GET", path, wait_seconds=wait)
            if "state" in result:
                return cast(Workflow, result)
        return None

    def read_search_page(
        self,
        stream_type: str,
        where: str,
        *,
        status: Status | None = None,
        consistent: bool = False,
        allow_incomplete: bool = False,
        count: bool = False,
        limit: int | None = None,
        cursor: str | None = None,
    ) -> SearchPage:
        """Returns one page, or the count, with the index's lag and its missing values."""
        path = format_path(
            "/v1/workflows",
            type=stream_type,
            where=where,
            status=status,
            consistent=consistent,
            allowIncomplete=allow_incomplete,
            count=count,
            limit=limit,
            cursor=cursor,
        )
        wait_seconds = _CONSISTENT_SEARCH_SECONDS if consistent else 0
        return cast(
            SearchPage, self._transport.send_request("GET", path, wait_seconds=wait_seconds)
        )

    def search_workflows(
        self,
        stream_type: str,
        where: str,
        *,
        status: Status | None = None,
        consistent: bool = False,
        allow_incomplete: bool = False,
    ) -> Iterator[Head]:
        """Yields the matches of every page."""
        cursor = None
        while True:
            page = self.read_search_page(
                stream_type,
                where,
                status=status,
                consistent=consistent,
                allow_incomplete=allow_incomplete,
                cursor=cursor,
            )
            yield from page["workflows"]
            if (cursor := page["cursor"]) is None:
                return

    def follow_stream(
        self, stream_id: str, start: int | Start = 0, *, upcast: bool = False
    ) -> Generator[Change, None, None]:
        """Yields the records from position `start` on, each once, and reconnects as needed.

        With "latest", it yields every record that is appended after this call has returned.
        """
        path = format_path(
            f"/v1/streams/{_encode(stream_id)}/events", upcast=upcast, **{"from": start}
        )
        events = self._read_events(path)
        next(events)
        return cast(Generator[Change, None, None], events)

    def read_changes(
        self,
        stream_types: Sequence[str],
        *,
        cursor: str | None = None,
        start: Start = "earliest",
        wait_seconds: float = 0,
        upcast: bool = False,
    ) -> ChangePage:
        """Returns the page after `cursor`, or the first one. No types select all."""
        path = format_path(
            "/v1/changes",
            types=",".join(_check_types(stream_types)),
            waitMs=_to_ms(wait_seconds),
            upcast=upcast,
            **{"from": start},
        )
        return cast(ChangePage, self._post(path, {"cursor": cursor}, wait_seconds))

    def put_consumer_group(
        self,
        name: str,
        stream_types: Sequence[str],
        *,
        start: Start = "earliest",
        ack_timeout_seconds: float = 30,
        holds_deletions: bool = True,
    ) -> ConsumerGroup:
        """Creates the group, or sets its options and keeps its checkpoints."""
        body = {
            "types": _check_types(stream_types),
            "from": start,
            "ackTimeoutMs": _to_ms(ack_timeout_seconds),
            "holdsDeletions": holds_deletions,
        }
        return cast(ConsumerGroup, self._transport.send_request("PUT", _locate_group(name), body))

    def get_consumer_group(self, name: str) -> ConsumerGroup:
        return cast(ConsumerGroup, self._transport.send_request("GET", _locate_group(name)))

    def delete_consumer_group(self, name: str) -> None:
        self._transport.send_request("DELETE", _locate_group(name))

    def poll_batch(
        self, name: str, *, limit: int = 100, wait_seconds: float = 20, upcast: bool = False
    ) -> Batch | None:
        """Leases the group's next records. Returns None if none arrive within `wait_seconds`."""
        for wait in _divide_wait(wait_seconds):
            body = {"limit": limit, "waitMs": _to_ms(wait), "upcast": upcast}
            batch = self._post(f"{_locate_group(name)}/poll", body, wait)
            if batch["changes"]:
                return cast(Batch, batch)
        return None

    def acknowledge_batch(self, name: str, receipt: str) -> None:
        """Fails with STALE_EPOCH if a later poll has taken some of the records."""
        self._update_lease(f"{_locate_group(name)}/ack", {"receipt": receipt})

    def extend_batch(self, name: str, receipt: str) -> None:
        self._update_lease(f"{_locate_group(name)}/extend", {"receipt": receipt})

    def release_batch(self, name: str, receipt: str) -> None:
        self._update_lease(f"{_locate_group(name)}/release", {"receipt": receipt})

    def poll_effects(
        self,
        stream_type: str,
        name: str,
        *,
        worker: str | None = None,
        max_count: int = 1,
        wait_seconds: float = 20,
    ) -> list[Effect]:
        body = {"worker": worker, "maxCount": max_count, "waitMs": _to_ms(wait_seconds)}
        response = self._post(f"{_locate_effect(stream_type, name)}/poll", body, wait_seconds)
        return cast(list[Effect], response["effects"])

    def send_heartbeat(
        self,
        stream_type: str,
        name: str,
        lease_token: str,
        *,
        extend_seconds: float | None = None,
        progress: Any = None,
    ) -> Heartbeat:
        body = {"leaseToken": lease_token, "extendMs": _to_optional_ms(extend_seconds)}
        if progress is not None:
            body["progress"] = progress
        return cast(
            Heartbeat, self._update_lease(f"{_locate_effect(stream_type, name)}/heartbeat", body)
        )

    def complete_effect(
        self, stream_type: str, name: str, lease_token: str, result: Event | None
    ) -> None:
        """With None, the effect ends without an event."""
        outcome = {"noEvent": True} if result is None else _format_event(result)
        self._update_lease(
            f"{_locate_effect(stream_type, name)}/complete", {"leaseToken": lease_token, **outcome}
        )

    def fail_effect(
        self,
        stream_type: str,
        name: str,
        lease_token: str,
        message: str,
        *,
        non_retryable: bool = False,
        retry_after_seconds: float | None = None,
    ) -> None:
        body = {
            "leaseToken": lease_token,
            "message": message,
            "nonRetryable": non_retryable,
            "retryAfterMs": _to_optional_ms(retry_after_seconds),
        }
        self._update_lease(f"{_locate_effect(stream_type, name)}/fail", body)

    def _post(self, path: str, body: Mapping[str, Any], wait_seconds: float = 0) -> Any:
        return self._transport.send_request("POST", path, body, wait_seconds=wait_seconds)

    def _update_lease(self, path: str, body: Mapping[str, Any]) -> Any:
        return self._transport.send_request("POST", path, body, holds_lease=True)

    def _send_step(
        self,
        path: str,
        body: Mapping[str, Any],
        wait_seconds: float = 0,
        headers: Mapping[str, str] | None = None,
    ) -> SignalResult:
        try:
            result = self._transport.send_request(
                "POST", path, body, wait_seconds=wait_seconds, headers=headers
            )
        except PinlogError as error:
            error.request_id = body["requestId"]
            raise
        return cast(SignalResult, result)

    def _read_events(self, path: str) -> Generator[Change | None, None, None]:
        """Yields None once the node has named the start, and then each record."""
        headers = {"Accept": "text/event-stream"}
        while True:
            fields: dict[str, str] = {}
            with closing(self._transport.read_lines(path, headers)) as lines:
                for line in lines:
                    if line:
                        name, _, value = line.partition(":")
                        fields[name] = value.removeprefix(" ")
                        continue
                    if fields.get("event") == "failure":
                        raise PinlogError(json.loads(fields["data"]))
                    if "data" in fields:
                        yield json.loads(fields["data"])
                    elif "id" in fields and "Last-Event-ID" not in headers:
                        yield None
                    if "id" in fields:
                        headers["Last-Event-ID"] = fields["id"]
                    fields = {}
            time.sleep(_RECONNECT_DELAY_SECONDS)


def _divide_wait(wait_seconds: float) -> Iterator[float]:
    """Yields the wait of each request until the deadline, and at least one."""
    deadline = time.monotonic() + wait_seconds
    yield max(0, min(wait_seconds, _MAX_WAIT_SECONDS))
    while (remaining_seconds := deadline - time.monotonic()) > 0:
        yield min(remaining_seconds, _MAX_WAIT_SECONDS)


def _choose_request_id(request_id: str | None) -> str:
    return str(uuid.uuid4()) if request_id is None else request_id


def _check_types(stream_types: Sequence[str]) -> list[str]:
    if isinstance(stream_types, str):
        raise TypeError(f"Expected a list of stream types, found the string {stream_types!r}")
    return list(stream_types)


def _format_event(event: Event) -> dict[str, Any]:
    return {"type": event.type, "schemaVersion": event.schema_version, "data": event.data}


def _locate_group(name: str) -> str:
    return f"/v1/consumer-groups/{_encode(name)}"


def _locate_effect(stream_type: str, name: str) -> str:
    return f"/v1/effects/{_encode(stream_type)}/{_encode(name)}"


def _encode(text: str) -> str:
    """Also encodes slashes, so that no key is taken for a part of a route."""
    return quote(text, safe="")


def _to_ms(seconds: float) -> int:
    return round(seconds * 1000)


def _to_optional_ms(seconds: float | None) -> int | None:
    return None if seconds is None else _to_ms(seconds)
