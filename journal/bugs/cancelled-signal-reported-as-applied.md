# A cancelled signal was reported as applied after a reset

Found by a model tester of resets and task repairs.

## How it showed

`cancel-task` refused a signal, and a reset discarded its step. `fail-delivery` then answered that the receiver had applied it.

## Cause

[The record of a cancellation has the operator's request ID](signal-cancellation-ignores-request-id.md), so the lookup missed it. The fallback took the reset's list of finished tasks for a list of applied signals.

## Fix

The fallback ends at the task's own outcome record.

## Cost

None.

## Test

`DeliveryTest.cancelledSignalStaysRefusedAfterAResetDiscardsItsStep`, which failed before the fix.
