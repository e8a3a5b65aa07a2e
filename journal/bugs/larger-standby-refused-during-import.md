# A larger standby could not be promoted during an import

Found by a model tester of standby clusters.

**Symptom.** A standby with 512 partitions followed a primary whose unfinished import had 256 buckets, and then refused its promotion.

**Cause.** A bucket's state is stored with its first slot. The other partitions of a divided bucket could not know that it was abandoned, so such a restore was refused.

**Fix.** Only an ended bucket is ever divided. A partition without its state therefore takes one that is not cut over for abandoned, and allows the deletion of its streams. Release 0.4.0 would not, so the target needs feature level 5.

**Cost.** Such an import cannot be resynchronized, because no partition could cut the bucket over. Its remaining entities need another name and prefix.

**Tests.** `BackupRestorerTest#refusesToDivideABucketOnlyWhileItIsImportingBelowTheFifthLevel`, `ImportStateMachineTest#dividedBucketIsAbandonedInEachPartition`.
