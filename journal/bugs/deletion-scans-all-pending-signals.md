# Deletions scanned every pending signal of the cluster

Found by a model tester of effect attempts, handlers and reversals.

## How it showed

With 150,000 pending signals in another application, none of 32 deletions succeeded in 120 s, and an unrelated step took 24 s.

## Cause

The fix of [an earlier bug](first-level-signal-refused-after-deletion.md) let every deletion without a cached scan start its own, with one lookup for each pending signal.

## Fix

A deletion first reads the workflow, and needs the scan only if a signal without a sender has a request ID of a delivery's form, or if it has over 10,000 records. The scan looks up only the signals to that stream type, and concurrent deletions share it.

## Cost

One more read of the history for each deleted workflow, unless a scan is cached. Not measured.

## Test

`DeletionFenceTest.workflowWithoutAFirstLevelDeliveryIsDeletedWithoutListingPendingSignals` and `deletionsShareOneScanOfTheirOwnStreamType`
