# A search was ordered by its wider condition

Found by a model tester.

## How it showed

With 2,000 workflows in 64 partitions, 11 of 36 searches had the wider field's order.

## Cause

Only the first partition was probed, where both conditions usually had no entry.

## Fix

Unless that partition's counts are far apart, all are probed and summed.

## Cost

One more request to each partition, for the first page of a search with several narrow conditions.

## Test

`SearchTest`.
