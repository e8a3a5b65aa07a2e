"""A client for Pinlog's HTTP API."""

from ._client import Client
from ._loops import EffectContext, NonRetryableError, run_consumer, run_effects
from ._transport import PinlogError
from ._types import (
    Batch,
    Change,
    ChangePage,
    ConsumerGroup,
    Effect,
    Event,
    Head,
    Heartbeat,
    Payload,
    SearchPage,
    SignalResult,
    Workflow,
)

__all__ = [
    "Batch",
    "Change",
    "ChangePage",
    "Client",
    "ConsumerGroup",
    "Effect",
    "EffectContext",
    "Event",
    "Head",
    "Heartbeat",
    "NonRetryableError",
    "Payload",
    "PinlogError",
    "SearchPage",
    "SignalResult",
    "Workflow",
    "run_consumer",
    "run_effects",
]
