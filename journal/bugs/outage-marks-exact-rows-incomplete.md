# Exact rows were reported as possibly incomplete

Found by a model, while it reran the scripts of earlier bugs.

## How it showed

After a deploy and its rollback during a database outage, the tables had all 10 rows, but the status said that they may be incomplete.

## Cause

`JdbcProjectionRunner.mayHaveBeenRemoved` took two missed changes of version or type for a removal of the projection.

## Fix

A deployment records the last generation that added the projection, or changed its secret or `forgetsDeletedStreams`. Only those changes let a deletion pass the live tables, so only they count.

## Cost

One field for each projection. Below feature level 3 it is not stored, and the rows are still marked.

## Test

`ProjectionExactnessTest.rollbackDuringAnOutageMarksRowsOnlyIfDeletionsDidNotWait`
