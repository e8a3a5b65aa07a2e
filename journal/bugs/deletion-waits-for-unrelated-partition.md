# A deletion waited for an unrelated partition

Found by a model that read the code.

**How it showed.** A workflow with a request ID of 32 hexadecimal digits could not be deleted while another partition had no quorum.

**Cause.** Such a record looks like [a delivery of feature level 1](first-level-signal-refused-after-deletion.md), whose sender only a scan of every partition finds.

**Fix.** A cluster that is initialized at level 3 records that in its map. Unless it was restored, it has no record of level 1, so a deletion reads neither the history nor the pending signals. The script that showed the bug then passed.

**Cost.** One field in the cluster map, and one query of the partition in place of the read of the history.

**Rejected, or still open.** Upgraded and restored clusters still wait. A record does not store its level, and the request ID is a hash that does not reveal the sender. Only the unavailable partition knows whether it will retry that delivery, and a tombstone would then refuse an applied signal. Storing the log index at which a partition left level 1 was considered and not built: a worker's append of level 1 can commit after that index.

**Test.** `DeletionFenceTest.clusterInitializedAtTheThirdLevelListsPendingSignalsOnlyAfterARestore`. `verification/known-issues/retention/deletion-waits-for-unrelated-partition.py` now starts from 0.2.0, and is expected to fail.
