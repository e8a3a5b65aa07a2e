"""The JSON objects of the HTTP API, with its field names."""

from dataclasses import dataclass
from typing import Any, Literal, NotRequired, TypedDict

Status = Literal["OPEN", "PARKED", "COMPLETED", "CANCELLED"]
Start = Literal["earliest", "latest"]


@dataclass(frozen=True)
class Event:
    """A signal, or the result of an effect. `data` is any JSON value."""

    type: str
    data: Any
    schema_version: int = 1


class Payload(TypedDict):
    type: str
    schemaVersion: int
    data: Any
    dataBase64: NotRequired[str]


class SignalResult(TypedDict):
    position: int
    epoch: int
    logicVersion: int
    digest: str | None
    replyStatus: NotRequired[Literal["NONE", "SENT", "PENDING", "ABANDONED"]]
    reply: NotRequired[Payload]


class Head(TypedDict):
    streamId: str
    status: Status
    position: int
    logicVersion: int
    schemaVersion: int
    digest: str | None


class Workflow(Head):
    state: Any


class SearchPage(TypedDict):
    workflows: list[Head]
    cursor: str | None
    count: NotRequired[int]
    missingCounts: dict[str, int]
    lagMs: int
    refreshing: bool
    incomplete: NotRequired[bool]


class Change(Payload):
    streamId: str
    position: int
    epoch: int
    logIndex: int
    requestId: str
    kind: str
    timeMs: int
    decisions: list[dict[str, Any]]
    caller: NotRequired[str]
    traceparent: NotRequired[str]
    tracestate: NotRequired[str]
    events: NotRequired[list[Payload]]


class ChangePage(TypedDict):
    changes: list[Change]
    caughtUp: bool
    cursor: str


class ConsumerGroup(TypedDict):
    name: str
    types: list[str]
    unknownTypes: list[str]
    ackTimeoutMs: int
    holdsDeletions: bool
    lagMs: int
    pendingPartitionCount: int
    leasedPartitionCount: int
    absentPartitionCount: int
    problem: str


class Batch(TypedDict):
    changes: list[Change]
    receipt: str
    attempt: int


class Effect(Payload):
    leaseToken: str
    streamId: str
    taskId: str
    idempotencyKey: str
    attempt: int
    leaseMs: int
    timeoutMs: int
    progress: Any
    traceparent: NotRequired[str]
    tracestate: NotRequired[str]


class Heartbeat(TypedDict):
    leaseMs: int
    cancelRequested: bool
