# An archived copy outlived its deletion

Found by a model tester of S3 archives.

**How it showed.** `workflow delete` succeeded during the upload of an expiry, whose read-back then failed. The payload stayed in the bucket. In a restored cluster, a deletion that failed with `ARCHIVE_READ_ONLY` had deleted the workflow.

**Cause.** Only a successful upload looked for a deletion, and the request did not know of uploads. Read-only archives were searched after the deletion.

**Fix.** A request succeeds only once its worker's uploads of that stream have ended, and then searches the archives. A failed upload looks for a deletion too. Read-only archives are searched first.

**Cost.** A deletion waits for a running batch of up to 32 uploads.

**Rejected, or still open.** A deposed leader's upload stays if its clean-up fails too, and so does an object that the server stores after the upload has timed out. A restored cluster does not know an archive that the original began to use after the backup. Searching the original's directory in every archive was rejected: a trial restore whose policy has the same URL would delete the running cluster's only copy, without ever having reported a read-only archive.

**Test.** `ErasureTest.deletionSucceedsOnlyAfterARunningUploadHasEnded` and `DeletionBackupTest.restoredClusterChangesNoArchiveUntilAPolicyNamesItAgain`
