# A finished effect was reported as failed, or ran again

Found by a model tester.

## How it showed

A handler paid and returned a result with a null field, and the workflow got the failure event. A result above 4 MiB ran 29 times in 15 s, always as attempt 1. A failing `createFailureEvent` repeated the last attempt at each deploy. The takeover that fixed a throwing step repeated a running attempt.

## Cause

Each path failed between the handler's end and the write that stores it. An encoding error became a `NonRetryableException`, an oversized result could not be kept, and the parking stored no attempt. A shadow's exception has the code `UNKNOWN_VERSION`, which was taken for an outdated schema.

## Fix

`TaskMachine` stores the end of every attempt. An invalid result is kept as a payload that no schema reads, and parks the stream. A final failure without an event is stored with its message. Neither needs a feature level. A shadow's refusal has a reason of its own, and keeps the result.

Retrying an invalid result under the handler's policy was rejected: it repeats finished work, and the last attempt would still end as a failure. A model tester found that the parking stopped the other tasks of a completed workflow, so a closed workflow's effect ends without an event.

## Cost

Neither stored form is gated on a feature level: both are values of fields that 0.4.0 stores through the same code. One node was moved between 0.4.0 and this build at level 4:

| On a worker of 0.4.0 | Outcome |
|---|---|
| An invalid result, after `unpark` | Parks again, with a less helpful message. The handler does not run |
| An invalid result, after `cancel` | Is appended to the closed history with the type `(invalid result)`, so its data is JSON. A projection of the type kept running |
| A final failure, after `unpark` or `cancel` | The handler runs once more, as it always did on 0.4.0, but with the next attempt number |

Storing nothing below level 5 would make both repeat the handler, on either build.

## Test

`AttemptOutcomeTest` runs seven faults against three rollouts
