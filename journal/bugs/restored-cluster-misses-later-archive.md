# A restored cluster's deletion left the original's archived copy

Found by a model tester of retention.

**How it showed.** The original cluster got a policy after the backup, and archived a workflow. The restored cluster got a policy with the same URL. Its `workflow delete` succeeded, and the copy stayed.

**Cause.** Copies are stored under their cluster's ID, and a deletion searched only the locations that the backup or the restored cluster had registered.

**Fix.** A restore records the ID of the backup's cluster, and later backups keep it. A deletion searches those clusters' directories under each URL of the type. If one has a copy, it fails with `ARCHIVE_READ_ONLY` before it changes anything, and names the objects. Deleting them [was rejected](upload-outlived-deletion.md): they can be a running cluster's only copy.

**Cost and limits.** In a restored cluster, a deletion lists each such directory twice, and a worker's first one needs the metadata group. A restore by an earlier release records no ID. A URL that only the original cluster knows cannot be searched.

**Test.** `DeletionBackupTest.restoredClusterChangesNoArchiveUntilAPolicyNamesItAgain`
