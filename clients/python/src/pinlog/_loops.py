"""The loops of a service that runs remote effects or consumes a group."""

import inspect
import logging
import socket
import threading
import time
from collections.abc import Callable
from concurrent.futures import FIRST_EXCEPTION, ThreadPoolExecutor, wait
from dataclasses import dataclass, field
from functools import partial
from typing import Any

from ._client import Client
from ._transport import PinlogError
from ._types import Batch, Effect, Event

_LOG = logging.getLogger("pinlog")
_RETRY_DELAY_SECONDS = 1.0
_MIN_HEARTBEAT_DELAY_SECONDS = 0.05
# The lease of a parked workflow outlasts its time, so only an unanswered heartbeat ends one here.
_MIN_SILENCE_SECONDS = 3.0
_MAX_MESSAGE_LENGTH = 4000
_INVALID_CONTENT_CODES = ("INVALID_ARGUMENT", "LIMIT_EXCEEDED", "UNKNOWN_VERSION")


class NonRetryableError(Exception):
    """Ends an effect with its failure event. Any other exception ends only the attempt."""


@dataclass
class EffectContext:
    """What the heartbeats of an attempt send and learn."""

    lease_lost: threading.Event = field(default_factory=threading.Event)
    """Set once the lease has ended, or has run out without an answer from the cluster."""
    cancel_requested: threading.Event = field(default_factory=threading.Event)
    progress: Any = None
    """Sent with the next heartbeat and before a failure, for a later attempt to resume from."""


def run_effects(
    client: Client,
    stream_type: str,
    name: str,
    handler: Callable[[Effect, EffectContext], Event | None],
    *,
    concurrency: int = 1,
    stop: threading.Event | None = None,
    poll_seconds: float = 5,
) -> None:
    """Runs `handler` for each effect on `concurrency` threads, and sends the heartbeats.

    It outlasts outages. Once `stop` is set, it returns after the polls and attempts in progress.
    A lasting error, such as a revoked token, sets `stop` and is raised.
    """
    _check_synchronous(handler)
    stopped = stop or threading.Event()

    def run_polls() -> None:
        while not stopped.is_set():
            try:
                for effect in client.poll_effects(
                    stream_type, name, worker=socket.gethostname(), wait_seconds=poll_seconds
                ):
                    _Attempt(client, stream_type, name, effect, stopped).run_handler(handler)
            except PinlogError as error:
                _pause_or_raise(error, stopped)

    with ThreadPoolExecutor(concurrency, f"pinlog-{name}") as threads:
        loops = [threads.submit(run_polls) for _ in range(concurrency)]
        try:
            wait(loops, return_when=FIRST_EXCEPTION)
        finally:
            stopped.set()
    for loop in loops:
        loop.result()


def run_consumer(
    client: Client,
    name: str,
    handler: Callable[[Batch], object],
    *,
    limit: int = 100,
    upcast: bool = False,
    stop: threading.Event | None = None,
    poll_seconds: float = 5,
) -> None:
    """Acknowledges each batch of the group after `handler` has returned, until `stop` is set.

    It outlasts outages. An exception of `handler` releases the batch, and is raised.
    """
    _check_synchronous(handler)
    stopped = stop or threading.Event()
    while not stopped.is_set():
        try:
            batch = client.poll_batch(name, limit=limit, wait_seconds=poll_seconds, upcast=upcast)
        except PinlogError as error:
            _pause_or_raise(error, stopped)
            continue
        if batch is None:
            continue
        try:
            _check_finished(handler(batch))
        except Exception:
            try:
                client.release_batch(name, batch["receipt"])
            except PinlogError as error:
                _LOG.warning("The batch stays leased until its timeout: %s", error)
            raise
        try:
            _send_outcome(partial(client.acknowledge_batch, name, batch["receipt"]), stopped)
        except PinlogError as error:
            if error.code != "STALE_EPOCH" and not error.retryable:
                raise
            _LOG.warning("The batch may be delivered again: %s", error)


@dataclass
class _Attempt:
    client: Client
    stream_type: str
    name: str
    effect: Effect
    stopped: threading.Event
    context: EffectContext = field(default_factory=EffectContext)
    ended: threading.Event = field(default_factory=threading.Event)
    # One heartbeat at a time, so that earlier progress does not replace later progress.
    heartbeat_lock: threading.Lock = field(default_factory=threading.Lock)

    def run_handler(self, handler: Callable[[Effect, EffectContext], Event | None]) -> None:
        threading.Thread(target=self._send_heartbeats, daemon=True).start()
        try:
            try:
                result = handler(self.effect, self.context)
                _check_finished(result)
            except Exception as error:
                self._report_failure(error)
            else:
                self._report_result(result)
        except PinlogError as error:
            if not _is_lease_lost(error):
                raise
            _LOG.warning("The outcome does not count: %s", error)
        finally:
            self.ended.set()

    def _report_result(self, result: Event | None) -> None:
        token = self.effect["leaseToken"]
        try:
            _send_outcome(
                partial(self.client.complete_effect, self.stream_type, self.name, token, result),
                self.stopped,
            )
        except Exception as error:
            if not _is_invalid_content(error):
                raise
            self._report_failure(error)

    def _report_failure(self, error: Exception) -> None:
        _LOG.warning("Effect %s of %s failed", self.name, self.effect["streamId"], exc_info=error)
        message = f"{type(error).__name__}: {error}"[:_MAX_MESSAGE_LENGTH]
        if self.context.progress is not None:
            _send_outcome(self._send_heartbeat, self.stopped)
        fail_effect = partial(
            self.client.fail_effect,
            self.stream_type,
            self.name,
            self.effect["leaseToken"],
            message.encode(errors="replace").decode(),
            non_retryable=isinstance(error, NonRetryableError),
        )
        _send_outcome(fail_effect, self.stopped)

    def _send_heartbeats(self) -> None:
        lease_seconds: float | None = self.effect["leaseMs"] / 1000
        while lease_seconds is not None:
            deadline = time.monotonic() + lease_seconds
            delay_seconds = lease_seconds / 3 or _RETRY_DELAY_SECONDS
            if self.ended.wait(max(_MIN_HEARTBEAT_DELAY_SECONDS, delay_seconds)):
                return
            # A heartbeat's retries can outlast the lease, so another thread watches the deadline.
            silence_seconds = max(_MIN_SILENCE_SECONDS, deadline - time.monotonic())
            expiry = threading.Timer(silence_seconds, self.context.lease_lost.set)
            expiry.daemon = True
            expiry.start()
            try:
                lease_seconds = self._renew_lease(min(delay_seconds, _RETRY_DELAY_SECONDS))
            finally:
                expiry.cancel()

    def _renew_lease(self, retry_delay_seconds: float) -> float | None:
        """Returns the duration of the new lease, or None if the lease or the attempt has ended."""
        while True:
            try:
                return self._send_heartbeat()
            except PinlogError as error:
                if _is_lease_lost(error):
                    self.context.lease_lost.set()
                    return None
                _LOG.warning("A heartbeat failed: %s", error)
            if self.ended.wait(max(_MIN_HEARTBEAT_DELAY_SECONDS, retry_delay_seconds)):
                return None

    def _send_heartbeat(self) -> float:
        """Returns the duration of the new lease. Omits progress that cannot be sent."""
        send_heartbeat = partial(
            self.client.send_heartbeat, self.stream_type, self.name, self.effect["leaseToken"]
        )
        with self.heartbeat_lock:
            try:
                heartbeat = send_heartbeat(progress=self.context.progress)
            except Exception as error:
                if not _is_invalid_content(error):
                    raise
                _LOG.warning("The progress cannot be sent: %s", error)
                heartbeat = send_heartbeat()
        if heartbeat["cancelRequested"]:
            self.context.cancel_requested.set()
        return heartbeat["leaseMs"] / 1000


def _check_synchronous(handler: Callable[..., object]) -> None:
    if (
        inspect.iscoroutinefunction(handler)
        or inspect.isgeneratorfunction(handler)
        or inspect.isasyncgenfunction(handler)
    ):
        raise _create_unfinished_error(handler)


def _check_finished(result: object) -> None:
    if inspect.isawaitable(result) or inspect.isgenerator(result) or inspect.isasyncgen(result):
        raise _create_unfinished_error(result)


def _create_unfinished_error(found: object) -> TypeError:
    return TypeError(
        f"Expected a handler that finishes its work before it returns, found {found!r}."
        " Run a coroutine with asyncio.run in a plain function"
    )


def _send_outcome(send_request: Callable[[], object], stopped: threading.Event) -> None:
    """Repeats the request through an outage, unless the loop is stopped."""
    while True:
        try:
            send_request()
            return
        except PinlogError as error:
            if stopped.is_set():
                raise
            _pause_or_raise(error, stopped)


def _is_invalid_content(error: Exception) -> bool:
    """Any error other than a PinlogError comes from encoding the handler's value."""
    return not isinstance(error, PinlogError) or error.code in _INVALID_CONTENT_CODES


def _is_lease_lost(error: PinlogError) -> bool:
    return error.reason == "LEASE_LOST" or error.code == "STREAM_DELETED"


def _pause_or_raise(error: PinlogError, stopped: threading.Event) -> None:
    if not error.retryable:
        raise error
    _LOG.warning("Retrying: %s", error)
    stopped.wait(_RETRY_DELAY_SECONDS)
