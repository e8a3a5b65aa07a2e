# An abandoned import's streams could not be erased

Found by a model tester of retention.

**How it showed.** `workflow cancel` got `NOT_CUT_OVER`, and `workflow delete` got `WORKFLOW_OPEN`.

**Cause.** A deletion needed a closed workflow and a completed bucket. An abandoned bucket is read-only.

**Fix.** From feature level 3, a stream of an abandoned bucket can be deleted while it is open.

**Cost.** A later `import resync` stops with `STREAM_DELETED` while the source still has that entity.

**Rejected, or still open.** After a restore into more partitions than the import has buckets, only the partition with a bucket's first slot knows that it is abandoned.

**Test.** `ErasureTest.workflowOfAnAbandonedImportCanBeDeleted`
