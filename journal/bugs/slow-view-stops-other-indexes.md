# A looping view stopped the indexes of every application

Found by a model tester.

## How it showed

A consistent search of another application failed after 30 s on an idle node.

## Cause

One loop served all indexes of a partition, and a batch has no deadline.

## Fix

Each index has its own loop.

## Test

`FailedRowsTest#indexIsBuiltWhileTheBatchOfAnotherIsBlocked`.
