# No bucket could be rolled back after a promotion

Found by a model tester of imports.

**How it showed.** After a promotion and `import resync`, `import rollback` failed with "bucket 0: the import is completed", also for the buckets that were cut over since. `IMPORT_GAP` advised that command.

**Cause.** A promotion completes its live buckets, and the rollback took any completed bucket for a completing import.

**Fix.** An importer completes no bucket until all are live. So a completed bucket beside one that is not live is a restored one, and the rollback returns the others. It then fails with the number of those that stay, so that no script moves all writers back. `IMPORT_GAP` no longer advises a rollback for a completed bucket.

**Cost and limits.** The restored buckets cannot be returned, because their `ImportCompleted` steps run at once.

**Test.** `SourceFailoverTest#rollbackAfterAPromotionReturnsTheBucketsThatWereCutOverSince`.
