# `cancel-task` refused its own retry, and an unserved version

Found by a model tester of histories and retention.

## How it showed

The retry of a stored cancellation of an effect got `NOT_FOUND`. After `rollback --park`, a cancellation got `UNKNOWN_VERSION`, so the workflow could not be deleted.

## Cause

The failure event is stored under the effect's request ID, not the operator's. The store required a serving release in a `TASK_CANCELLED` record, which runs no logic.

## Fix

From feature level 3, the failure event's record has the ID of the cancelling request, and `TASK_CANCELLED` needs no release.

## Cost

Two more lookups for each cancellation of an effect. Both faults remain below level 3.

## Test

`ResetTest.retryOfAnEffectsCancellationSucceeds` and `taskOfAnUnservedVersionCanBeCancelled`
