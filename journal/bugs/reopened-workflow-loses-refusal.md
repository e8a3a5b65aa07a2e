# A reopened workflow never got the refusal of its signal

Found by a model tester of histories.

## How it showed

A workflow was closed while its payment was pending, the receiver refused it, and a reset reopened the sender. The money was neither delivered nor refunded.

## Cause

A closed sender stores `SignalFailed`, which has no event, so the planner only removed the task.

## Fix

The planner calls the restored logic's refusal handler, and applies its event at the position of `SignalFailed`. That record lacks the reason, which the worker reads from the receiver's partition.

## Cost

One read for each such refusal. The reason is empty once the receiver is deleted.

## What failed

The transfer model had the same omission, so it agreed with the bug. It now expects the refund.

## Test

`ResetTest.reopenedWorkflowGetsTheRefusalOfItsSignal`
