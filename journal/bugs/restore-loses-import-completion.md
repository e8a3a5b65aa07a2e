# A restore into more partitions lost `ImportCompleted`

Found by a model tester of retention.

## How it showed

After a restore of a completed import with 256 buckets into 512 partitions, some workflows never got their `ImportCompleted` step.

## Cause

A bucket's state stays in the partition of its first slot. A partition without buckets reported the import as both completed and abandoned, and its worker skipped abandoned imports.

## Fix

The worker sweeps a completed import whatever its other flag says, and a partition reports an import as abandoned only if it has an abandoned bucket.

## Cost

None.

## Test

`RestoreTest#deletesAStreamOfACompletedBucketWhoseStateIsInAnotherPartition`.
