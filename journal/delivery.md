# Deciding a workflow signal in the receiver's log

## Problem

In 0.1.0 the sender decided a signal's outcome from the error code of one attempt. Runs on real
processes showed three ways in which that went wrong:

- `UNKNOWN_VERSION` and `NOT_FOUND` were final, although a ramp, a shadow or a partition that had not
  yet handed off produces them. A deploy with a paused worker lost 86 of 1,582 signals.
- A refusal stored nothing in the receiver, so a paused former owner's attempt was applied after the
  sender had recorded the failure and delivered the next signal.
- Each due timer had its own thread, so overdue timers of one stream raced.

None of the options below was benchmarked. They were decided by counterexamples.

## Outcomes

| Option | Result |
|---|---|
| Append a refusal to the receiver's history | Rejected: a missing or closed workflow has no history to extend, and positions and digests would change. |
| One entry per sender and receiver, with the last outcome of either kind | Rejected. Failing any delivery but the first of a route would refuse those before it. Refusals need a listing anyway. And a backup copies tables before it chooses its cut, so the entry could be older than the restored records: refused signal 1 could then follow applied signal 2. |
| The last applied delivery per sender and receiver, plus one entry per refusal | Chosen. The record carries its delivery ID outside the digest, so a restore rebuilds the first table exactly. |

A delivered signal costs two lookups and one write in the state machine. An external signal has no
delivery ID and touches neither table.

A refusal needs no epoch: it was linearizable when the worker computed it, and the state machine
ignores it if the signal's record is stored by then.

The first design let the sender store the refusal. During finalization, a sender still at level 1 would
not store it while a receiver at level 2 relied on that, so the receiver stores it.

The error code alone cannot say whether a refusal is final, because a converter, a release download and
the serving release can all give `INVALID_ARGUMENT` or `NOT_FOUND`. The engine marks its own
refusals, and everything unmarked but `REJECTED` is pending. That also covers a receiver of 0.1.0.

## Refusal events

A new record or decision kind would have needed a new engine version, and a rule in every consumer.
The event is stored as `EFFECT_FINISHED` instead, which already means "a task ended, with an event for
the logic". The price is a kind name that fits less well in a history.

## Timers

Ordering in the dispatcher fails twice. A stored task has no decision index, and adding one changes
the state machine. And with more simultaneous timers than the quota of about 500, a scan in name order
may never admit the first one. So the stream's state holds the order and refuses any timer but its first,
and one thread per stream then reads the due timers in order. A lone timer still takes one append and no read.

Discarding the snapshots of 0.1.0, which lack due times, would have replayed every stream with a timer
after an upgrade. The due times are read from the starting records when a timer fires instead.

## Reused request IDs

Comparing the data too would refuse honest retries that encode a new timestamp, which 0.1.0 documented
as safe. The record kind and the payload type are compared, and for an append every request ID and position.
