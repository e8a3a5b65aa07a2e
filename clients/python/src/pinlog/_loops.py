"""The loops of a service that runs remote effects or consumes a group."""

import logging
import socket
import threading
from collections.abc import Callable
from concurrent.futures import FIRST_EXCEPTION, ThreadPoolExecutor, wait
from dataclasses import dataclass, field
from typing import Any

from ._client import Client
from ._transport import PinlogError
from ._types import Batch, Effect, Event

_LOG = logging.getLogger("pinlog")
_RETRY_DELAY_SECONDS = 1.0
_MAX_MESSAGE_LENGTH = 4000


class NonRetryableError(Exception):
    """Ends an effect with its failure event. Any other exception ends only the attempt."""


@dataclass
class EffectContext:
    """What the heartbeats of an attempt send and learn."""

    lease_lost: threading.Event = field(default_factory=threading.Event)
    """Set once no outcome of this attempt can count."""
    cancel_requested: threading.Event = field(default_factory=threading.Event)
    progress: Any = None
    """Sent with the next heartbeat, for a later attempt to resume from."""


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
    stopped = stop or threading.Event()

    def run_polls() -> None:
        while not stopped.is_set():
            try:
                for effect in client.poll_effects(
                    stream_type, name, worker=socket.gethostname(), wait_seconds=poll_seconds
                ):
                    _Attempt(client, stream_type, name, effect).run_handler(handler)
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
    handler: Callable[[Batch], None],
    *,
    limit: int = 100,
    upcast: bool = False,
    stop: threading.Event | None = None,
    poll_seconds: float = 5,
) -> None:
    """Acknowledges each batch of the group after `handler` has returned, until `stop` is set.

    It outlasts outages. An exception of `handler` releases the batch, and is raised.
    """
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
            handler(batch)
        except Exception:
            try:
                client.release_batch(name, batch["receipt"])
            except PinlogError as error:
                _LOG.warning("The batch stays leased until its timeout: %s", error)
            raise
        try:
            client.acknowledge_batch(name, batch["receipt"])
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
    context: EffectContext = field(default_factory=EffectContext)
    ended: threading.Event = field(default_factory=threading.Event)

    def run_handler(self, handler: Callable[[Effect, EffectContext], Event | None]) -> None:
        threading.Thread(target=self._send_heartbeats, daemon=True).start()
        try:
            try:
                result = handler(self.effect, self.context)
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
            self.client.complete_effect(self.stream_type, self.name, token, result)
        except (AttributeError, TypeError, ValueError) as error:
            self._report_failure(error)  # The result is no Event with JSON data.
        except PinlogError as error:
            if error.code not in ("INVALID_ARGUMENT", "LIMIT_EXCEEDED", "UNKNOWN_VERSION"):
                raise
            self._report_failure(error)

    def _report_failure(self, error: Exception) -> None:
        _LOG.warning("Effect %s of %s failed", self.name, self.effect["streamId"], exc_info=error)
        message = f"{type(error).__name__}: {error}"[:_MAX_MESSAGE_LENGTH]
        self.client.fail_effect(
            self.stream_type,
            self.name,
            self.effect["leaseToken"],
            message.encode(errors="replace").decode(),
            non_retryable=isinstance(error, NonRetryableError),
        )

    def _send_heartbeats(self) -> None:
        delay_seconds = self.effect["leaseMs"] / 3000
        while not self.ended.wait(max(0.05, delay_seconds)):
            try:
                heartbeat = self.client.send_heartbeat(
                    self.stream_type,
                    self.name,
                    self.effect["leaseToken"],
                    progress=self.context.progress,
                )
            except (PinlogError, TypeError, ValueError) as error:
                if isinstance(error, PinlogError) and _is_lease_lost(error):
                    self.context.lease_lost.set()
                    return
                _LOG.warning("A heartbeat failed: %s", error)
                delay_seconds = min(delay_seconds, _RETRY_DELAY_SECONDS)
                continue
            delay_seconds = heartbeat["leaseMs"] / 3000
            if heartbeat["cancelRequested"]:
                self.context.cancel_requested.set()


def _is_lease_lost(error: PinlogError) -> bool:
    return error.reason == "LEASE_LOST" or error.code == "STREAM_DELETED"


def _pause_or_raise(error: PinlogError, stopped: threading.Event) -> None:
    if not error.retryable:
        raise error
    _LOG.warning("Retrying: %s", error)
    stopped.wait(_RETRY_DELAY_SECONDS)
