# A refused rebuild never ended, and a cancelled one reported success

Found by model testers of projection checkpoints and of clients.

**How it showed.** A deploy declared `forgetsDeletedStreams`, and was rolled back during its rebuild. The rows were exact, but `rebuilding` and the refusal stayed. When the rollback of a pending version cancelled a rebuild, `projection rebuild` exited with 0.

**Cause.** Nothing discarded a request that another manifest had admitted. The command took the end of `rebuilding` for success.

**Fix.** A build records that it started with `forgetsDeletedStreams`. If such a rebuild is refused, it is discarded with its request. Live tables get its start time in the same transaction, so no partition repeats it. A status names the live build, and the command fails if that has not changed.

**Cost.** Two fields, and one more status request for each command. A Java caller must compare `live_build_id` itself.

**Still open.** Other refused rebuilds stay, with their error: one that the command of 0.2.0 started in only some partitions, one that an upgrade revives, and one that starts again after a deletion. Discarding every refused rebuild was considered and rejected. Callers of 0.2.0 take the end of `rebuilding` for success, so a deletion alone would turn a visible error into a wrong answer.

**Test.** `ProjectionExactnessTest.rollbackOfForgetsDeletedStreamsCancelsItsRebuild`, which failed before the fix.
