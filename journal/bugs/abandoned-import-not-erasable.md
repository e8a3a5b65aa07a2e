# An abandoned import's streams could not be erased

Found by a model tester of retention.

**How it showed.** `workflow cancel` got `NOT_CUT_OVER`, and `workflow delete` got `WORKFLOW_OPEN`.

**Cause.** A deletion needed a closed workflow and a completed bucket. An abandoned bucket is read-only.

**Fix.** From feature level 3, a stream of an abandoned bucket can be deleted while it is open.

**Cost.** A later `import resync` stops with `STREAM_DELETED` while the source still has that entity.

**A suspected gap that cannot occur.** Only the partition with a bucket's first slot knows that it is abandoned. By reading, such a bucket never spans two partitions: its fence stays `importing`, for which `BackupRestorer.checkImportBuckets` has refused that restore since 0.1.0 (`BackupRestorerTest`), and only a completed bucket can be split.

**Test.** `ErasureTest.workflowOfAnAbandonedImportCanBeDeleted`
