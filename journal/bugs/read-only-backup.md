# A read-only backup could be neither verified nor restored

**Found by** a model tester of the operator's tools.

**How it showed.** With files of mode 0400, both commands failed with "Cannot read 000001.manifest".

**Cause.** The manifest was opened like a log file, for writing.

**Fix.** `BackupDirectory` reads the bytes itself, and names the cause of a failure.

**Cost and limits.** None.

**Test.** `BackupHistoryTest#readOnlyBackupIsRestored`.
