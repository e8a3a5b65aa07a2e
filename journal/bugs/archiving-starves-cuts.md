# Archiving starved cuts and backups

**Found by** a model tester of operations.

**How it showed.** With 60 expiries a second to a slow bucket, the shipper added 5 to 7 cuts in a minute, and a backup of 2 MB took 75 s.

**Cause.** A policy tested the backup's hold before its uploads, and deleted after them.

**Fix.** Every deletion runs inside `DeletionHolds`. A policy waits there after its uploads, and a new hold is confirmed once the running deletions have ended.

**Cost and limits.** A hold waits up to 2 s for a slow deletion.

**Test.** `ErasureTest#holdThatStartsDuringAnUploadDelaysItsDeletion`.
