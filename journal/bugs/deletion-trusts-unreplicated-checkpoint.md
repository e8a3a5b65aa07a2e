# A deletion trusted a checkpoint that a failover of the database could lose

Found by a model's review of the documented faults.

**How it showed.** A stream was deleted once the primary had its rows. After a failover to a standby that lagged, the tables were incomplete, and without an archive for good.

**Cause.** A deletion accepted the last checkpoint that the runner had read, even from a stale status, and knew nothing of standbys.

**Fix.** A deletion makes the runner read the checkpoint and the standbys' positions in one transaction. It gets the newest checkpoint that each has flushed. Under load the newest never is, so the runner keeps the oldest unflushed reading until it is.

**Rejected.** A fresher read alone: with asynchronous replication, a checkpoint of this instant is the likeliest to be lost. A build's switch needs no check, because a lost build is computed again.

**Cost.** Each check of a deletion wakes the runner for a page and one more transaction. Deletions wait while the database is unreachable, or a slot's standby is down.

**Test.** `JdbcDatabaseTest#checkpointCountsOnceEveryStandbyHasFlushedIt`, `ProjectionExactnessTest#deletionWaitsUntilTheStandbysOfTheDatabaseHaveTheCheckpoint`
