# A failed backup truncated the JAR of an earlier one

**Found by** a model tester of the operator's tools.

**How it showed.** A release was in backup 1, retired before backup 2 and deployed again. Backup 3 had a write error, and backup 1 no longer verified.

**Cause.** A JAR's name is its hash, and it was overwritten in place unless the previous manifest named it.

**Fix.** It is written under a temporary name, synced and renamed.

**Cost and limits.** None.

**Test.** `BackupDirectoryTest`.
