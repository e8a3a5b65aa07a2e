# An increment continued an empty partition of another history

Found by a model tester of patches, retirements and restores.

**How it showed.** A partition had no record in a backup. After a return to a disk snapshot, it started one workflow and deleted another below that backup's log index, and the notice period ended. The next backup succeeded, and its restore had neither the workflow nor the tombstone.

**Cause.** `HistoryTails` reported a trimmed notice as an empty tail, which equals that of an empty partition.

**Fix.** A tail that cannot be read is absent, and the partition is copied in full.

**Cost and limits.** None measured.

**Test.** `ClusterReaderTest.fullCopyFailsIfTheFirstDeletionWasTrimmedAfterItsStart`
