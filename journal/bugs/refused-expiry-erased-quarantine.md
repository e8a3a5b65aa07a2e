# A refused expiry erased a quarantined change

Found by a model tester of retention.

**How it showed.** `retention remove` returned during a slow upload. The workflow stayed, but `import verify` had lost its quarantined change.

**Cause.** In a partition that is smaller than an import bucket, the change is in another partition. The worker erased it before the deletion, which is conditional.

**Fix.** The worker erases it after the deletion. If that fails, a repeated request or the next purge erases it.

**Cost.** A purge reads the quarantined changes of each bucket that has been split.

**Test.** `ErasureTest.onlyACommittedExpiryErasesAQuarantinedChangeInAnotherPartition` and `purgeErasesTheQuarantinedChangeThatADeletionHasMissed`. Both stand in for the split by editing the inspection.
