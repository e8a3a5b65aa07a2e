# The step after a migration or reset read the whole history

Found by a model tester of handoffs.

**Symptom.** With a million records, the next signal waited 5 to 11 s.

**Cause.** The record invalidates every snapshot, and the worker dropped its states. Pending tasks and the digest depend on the earlier records.

**Fix.** The worker applies the record to the previous instance, under each serving release, caches the result and writes its snapshot.

**Cost.** One snapshot for each migrated stream of at least 20 records. A reset itself still reads the history while it holds the stream: with a million records, a signal waited 7.6 s in one run.

**Test.** `RehydrationTest.migrationOrResetLeavesASnapshotInsteadOfAReadOfTheWholeHistory`.
