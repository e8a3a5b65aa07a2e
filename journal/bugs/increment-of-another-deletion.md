# An increment continued a history with another deletion

Found by a model tester of backups.

**How it showed.** A node returned to a disk snapshot, and deleted another stream at the same log index. The next backup lacked the first stream and revived the second.

**Cause.** A partition's tail had only the log index of its last deletion.

**Fix.** It also has a hash of the notices at that index.

**Cost and limits.** A partition whose last change is a deletion is copied in full once the notice has expired.

**Test.** `BackupHistoryTest.partitionWithAnotherDeletionAtTheSameLogIndexIsCopiedInFull`.
