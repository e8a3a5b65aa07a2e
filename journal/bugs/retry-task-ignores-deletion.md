# `retry-task` on a deleted workflow got `NOT_FOUND`

Found by a model tester of resets and task repairs.

## How it showed

Every other operation answered `STREAM_DELETED`.

## Cause

The list of tasks ignores tombstones.

## Fix

The retry reads the stream's head first.

## Cost

One read for each `retry-task`.

## Test

`DeliveryTest.operatorCannotFailASignalThatADeletedReceiverApplied`, which failed before the fix.
