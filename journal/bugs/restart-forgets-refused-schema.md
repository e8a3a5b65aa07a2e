# After a restart, `projection wait` confirmed a record that the tables lacked

Found by a model tester of projections.

## How it showed

A live schema was renamed and put back, and so refused. After a node restart during a database outage, the wait for a missing record succeeded.

## Cause

[The refusal](wait-confirms-record-of-refused-schema.md) was only in memory, and the copy of the watermark was durable. The same held for tables that another cluster had taken, and for new tables that had stopped behind that copy.

## Fix

An owner that finds any of these marks the copy. An owner without a checkpoint confirms no wait from a marked copy. The next applied page replaces it.

## Cost

One more read when an owner starts or retries. A change of the tables that no owner has seen before the outage cannot be known.

## Test

`ProjectionExactnessTest.ownerWithoutACheckpointConfirmsNoRecordOfReplacedTables`
