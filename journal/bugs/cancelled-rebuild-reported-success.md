# A cancelled rebuild reported success

Found by a model tester of projections and their consumers.

## How it showed

After a fix under the same version, `projection rebuild` exited with 0 and left the faulty rows, if another version was deployed and rolled back meanwhile, or if a standby without the new build was promoted.

## Cause

The pending build was the only record of the request. Another version discards it, and a failover loses it.

## Fix

The partition keeps the request until it is met. A live build of keyed rows gets `needs_rebuild`. For tables, the partition stores the start time of the requested build, and any build that started earlier is replaced. Build IDs cannot order builds, because a standby may use them again. Request IDs have no order, so partitions that disagree on the last one would restart each other's builds. A new start time exceeds the known ones, whatever the clock says.

## Cost

One write per partition for each JDBC rebuild, and one read for each new owner or retry (not measured). A rollback no longer cancels a rebuild: if a stream was deleted meanwhile, the new build waits with an error for `forgetsDeletedStreams`. Workers of 0.2.0 neither store nor repeat a request. Below feature level 3, a JDBC request is not repeated either, and the command fails if a rollback has undone it.

## Test

`ProjectionExactnessTest.rebuildContinuesAfterTheRollbackOfAnotherVersion` and `rebuildThatTheDatabaseLostStartsAgain`
