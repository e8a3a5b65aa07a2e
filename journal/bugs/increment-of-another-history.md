# An incremental backup merged two histories

**Found by** a model tester of the operator's tools.

**How it showed.** All nodes returned to disk snapshots from before a backup, and the log regrew past that backup's cut. The next backup, its verification and its restore exited 0. The restore had 20 of 40 acknowledged streams, and 10 that the cluster did not have.

**Cause.** An increment compared only the cluster ID and the log index.

**Fix.** The manifest describes each partition's last records and last deletion (`HistoryTails`). The next backup reads the same range of log indexes from the cluster, and copies the partition in full unless it finds the same. A check in the command needs no feature level. Comparing Raft terms was not possible: a compacted log no longer has them.

**Cost and limits.** One more read for each partition. A partition is also copied in full, without need, if a stream of its last log entry was deleted since, and once after a backup of 0.1.0 or 0.2.0, which has no such description. Two histories with byte-identical last records at the same log index count as one; the records' times make that unlikely, but a gRPC writer can leave them 0.

**Test.** `BackupHistoryTest#partitionWithAnotherHistoryIsCopiedInFull`; `#partitionWithTheSameHistoryGetsAnIncrementAroundDeletions` guards the increments.
