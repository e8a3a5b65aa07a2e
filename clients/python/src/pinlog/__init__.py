"""A client for Pinlog's HTTP API."""

from pkgutil import extend_path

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

# The code that protoc generates for the gRPC API is the package pinlog.v1, in any directory.
__path__ = extend_path(__path__, __name__)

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
