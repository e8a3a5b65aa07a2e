# Nothing closed the fences that a completed import's source had lost

Found by a model tester of consumers.

**How it showed.** An asynchronous standby that lacked the cutover was promoted after the completion. `import resync` was refused, `import start` printed `COMPLETED`,
and all 40 entities accepted both a signal and a legacy update.

**Cause.** Only a resynchronization closed the fences of live buckets again, and a completed import refused it.

**Fix.** After the completion, `import start` and `import resync` read the fence table. They close each open fence by itself, so that legacy transactions cannot time the whole
operation out, and remove the publication, the event triggers and the replica identity again. They then compare the rows, and fail with `IMPORT_GAP` on a mismatch.
A schema that was dropped, or that belongs to another cluster, is left alone.

**Cost and limits.** Two queries at the end of `import start`. The operator must run one of the commands after a failover: the nodes do not watch a source after the completion,
and `import status` and `import cutover` report only the cluster's state. Only the run that closes the fences reports a mismatch; `import verify` repeats it.
A server that is restored to before `import start` looks like one whose schema was dropped on purpose, and gets no fence.

**Test.** `PostgresDurabilityTest#completedImportClosesTheFencesThatARestoreHasOpened`, which failed for both commands before the fix.
