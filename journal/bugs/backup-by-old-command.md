# A backup by the command of 0.1.0 lost workflows and tombstones

**Found by** a model tester of retention.

**How it showed.** Against a cluster with an archiving policy, create, verify and restore exited 0, and up to 109 of 5,000 workflows had neither records nor tombstones.

**Cause.** Nodes answered the backup queries of any client, and only the newer command copies deletions.

**Fix.** Backup queries name the command's feature level. At every level, a leader of 0.3.0 refuses the first query of an older command's backup, before any manifest is written. That includes the command of 0.2.0, which can merge two histories.

**Cost and limits.** The backup host must be upgraded before the first node. Serving only the command of 0.2.0 until finalization is impossible, because that of 0.1.0 sends the same query.

**Test.** `ClusterReaderTest#commandOfAnOlderReleaseIsRefused`, `RestoreTest#refusesTheBackupOfAnOlderCommandBeforeFinalization`.
