# A finished or withdrawn rebuild was repeated

Found by a model tester of [the fix of cancelled rebuilds](cancelled-rebuild-reported-success.md).

## How it showed

After a rebuild of version 2 and a rollback, version 1 was rebuilt. A finished rebuild was repeated in another database, and after a return to 0.2.0 and a second upgrade. With `forgetsDeletedStreams`, each lost the rows of deleted streams. On a full disk, the command failed although the rebuild ran. Unlogged tables with a deferred foreign key stopped their build.

## Cause

The stored request named no version or database, and 0.2.0 gives its builds no start time. It was stored after the build had started. `ALTER TABLE` fails while constraint checks are pending.

## Fix

A request concerns one type, version and database. That of a JDBC projection is stored only from feature level 3, and a full disk does not fail it. Deferred constraints are checked before the tables are altered.

## Cost

The earlier bug remains for a JDBC rebuild below level 3 or on a full disk. Unlogged tables in a cycle of foreign keys, or with one to a partitioned table, stop their build with PostgreSQL's error.

## Test

`ProjectionExactnessTest.rollbackEndsTheRebuildOfTheWithdrawnVersion` and `unloggedTablesBecomeLogged`. `JdbcRestartTest.rebuildIsNotRepeatedInAnotherDatabase`, `rebuildIsNotRepeatedAfterASecondUpgrade` and `rebuildSucceedsOnAFullDisk` each failed with the fix reverted. The second runs at level 2, and clears the build's start time instead of running 0.2.0.
