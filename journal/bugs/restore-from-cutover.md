# A cutover hung after a restore, and a divided bucket blocked deletions

Found by model testers of the operator's tools and of retention.

## How it showed

After a restore with 128 live buckets and `import resync`, the cutover waited for a probe forever. After a restore into more partitions than buckets, deletions failed with `IMPORT_UNFINISHED`.

## Cause

A partition whose buckets are all completed sends no probes, but `WatchdogGate` required them. A restore keeps a bucket's state only in the partition of its first slot.

## Fix

The gate skips completed partitions. From level 3, a stream whose bucket has no state in its partition can be deleted if its fence is cut over.

## Cost

None.

## Test

`WatchdogGateTest`, `RestoreTest#deletesAStreamOfACompletedBucketWhoseStateIsInAnotherPartition`.
