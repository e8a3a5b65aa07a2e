# A backup by the command of 0.1.0 lost workflows and tombstones

**Found by** a model tester of retention.

**How it showed.** Against a cluster with an archiving policy, create, verify and restore exited 0, and up to 109 of 5,000 workflows had neither records nor tombstones.

**Cause.** Nodes answered the backup queries of any client, and only the newer command copies deletions.

**Fix.** Backup queries name the command's feature level. At level 3 a partition refuses the first query of an older command's backup, before any manifest is written. That includes the command of 0.2.0, which can merge two histories.

**Cost and limits.** The backup host must be upgraded before `finalize-upgrade`. At level 2 the commands of 0.1.0 and 0.2.0 send the same query, and both are still served, so that backups continue during an upgrade.

**Test.** `ClusterReaderTest#commandOfAnOlderReleaseIsRefused`.
