# `fail-delivery` reported an applied signal as refused

Found by a model tester of histories.

## How it showed

After the receiver was deleted, the command answered `WORKFLOW_DELETED` for a signal that it had applied. An operator who compensates pays twice.

## Cause

A tombstone refuses every delivery, on the assumption that nobody asks about an applied one again.

## Fix

After the receiver's answer, the worker reads the sender's outcome record, or the reset that ended the delivery. A receiver is deleted only after its senders have recorded the applied signals, so this order leaves no race.

## Cost

Up to two more reads for each `fail-delivery`, and a scan of the sender's later records if it has been reset or migrated since.

## Test

`DeliveryTest.operatorCannotFailASignalThatADeletedReceiverApplied`
