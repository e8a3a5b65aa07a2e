# A JDBC projection that returned lacked the streams deleted meanwhile

Found by a model tester of clients and connectors.

## How it showed

After a deploy, a rollback, a deletion and the same deploy, the tables had 2 of 3 streams, with no lag and no error.

## Cause

The tables and their checkpoint outlive the removal, but no deletion waits for them.

## Fix

A checkpoint records the last generation in which it advanced. If it missed the generation before the projection's last change, a deletion in its first page marks the rows as possibly incomplete.

## Cost

The mark also appears if the tables had applied that stream before their removal, because a tombstone does not say when its stream ended.

## Test

`ProjectionExactnessTest.returningTablesReportWhatWasDeletedWhileTheyWereRemoved`
