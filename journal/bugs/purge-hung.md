# A purge hung on a flipped bit or a nearly full disk

Found by a model tester of the core, and one of retention.

**How it showed.** The purge reported "catching up" or "rewriting" until the timeout of 60 s, and the cluster was healthy.

**Cause.** The corruption that a merge finds reached the replica only with its next write, and the partition was idle. A merge without disk space was retried silently.

**Fix.** The purge reports the corruption to the replica, which is rebuilt. A rewrite that lacks space is a problem, which fails the purge after 10 s.

**Cost.** A purge also fails if other merges hold the space for 10 s.

**Test.** `DamagedStorePurgeTest.purgeReportsTheDamageThatItsMergeFinds` and `RunStoreDeletionTest.purgeReportsALackOfSpaceAndContinuesAfterIt`
