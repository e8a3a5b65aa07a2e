# The documented lag query hid a stopped partition

Found by a model tester of projections and their consumers.

## How it showed

One of two partitions failed in its first page. After 15 s the query returned 9 of 21 rows, with a lag near a second.

## Cause

`max(lag_ms)` ignores that partition's null.

## Fix

The query returns null if any partition has it. The view is unchanged, because programs may rely on its documented null.

## Cost

Users must change their copies of the query.

## Test

`ProjectionExactnessTest.documentedLagIsNullUntilEveryPartitionHasCommitted`, which runs the query of the document
