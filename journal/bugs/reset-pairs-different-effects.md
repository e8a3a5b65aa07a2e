# A reset paid one invoice twice and another never

Found by a model tester of public bug reports of other systems.

## How it showed

One step scheduled a payment for each invoice. After an undo that changed the list, invoice B was paid under two idempotency keys, and A never.

## Cause

`ResetPlanner` paired the effects of a reapplied step with the stored ones by handler and order, and ignored their requests.

## Fix

Only equal requests are paired. An additional request runs, and an omitted one is cancelled or listed. If a step has both for one handler or receiver, the reset is refused and names the stored task.

## Cost

A reset whose reapplied step changes a request, if only in a counter or in its schema version, is refused. The operator resets to an earlier position and compensates.

## What failed

Rejected by reasoning: running the changed request pays twice if only an incidental field differs. Cancelling the stored one first does not help, because its attempt may be running. Comparing requests through the converters, after an undone migration, was not built.

## Test

`ResetTest.finishedEffectStandsOnlyForAnEqualRequest`, `pendingEffectOfAnUndoneInvoiceIsCancelled` and `changedRequestRefusesTheReset`
