# A hung database hid the watermarks, and slow statements never committed

Found by a model tester of external systems.

**How it showed.** With PostgreSQL paused, status reads failed for 65 s per partition. A backlog of 32 statements of 2 s each never committed.

**Cause.** A new runner refused status requests until its own connection attempt had failed. The socket timeout covered a whole pipeline of statements.

**Fix.** After 5 s a runner reports the partition's copy of the watermark, with an error. After a socket timeout in a pipeline, the session sends one statement at a time.

**Cost.** That session no longer pipelines, until the projection leaves the node or changes its version.

**Rejected, or still open.** A socket timeout for 32 statements of 50 s would hide a lost connection for half an hour.

**Test.** `ProjectionExactnessTest.statusIsAvailableWhileTheDatabaseDoesNotAnswer` and `statementsThatTogetherExceedTheSocketTimeoutCommit`
