# A restore dropped its target's consumer group

**Found by** a model tester of the standby region.

**How it showed.** A consumer created its group before the restore, which exited with 0. The group was then `NOT_FOUND`, and held no deletion back.

**Cause.** A partition without a catalog counted as empty, but a group needs no catalog entry.

**Fix.** A restore and a new standby refuse a cluster with a group. From feature level 5 the partition refuses too, which covers a group that is created after the check.

**Cost and limits.** None.

**Test.** `RestoreTest#refusesAPartitionWithAConsumerGroup`.
