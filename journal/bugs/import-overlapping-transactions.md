# Overlapping transactions stalled a cutover

Found by a model tester of imports.

## How it showed

A bucket with 40 transactions per second, of about 0.5 s each, was never cut over.

## Cause

Its fence waited a fixed 250 ms for the open transactions, and one always had longer to run.

## Fix

After three attempts, a bucket that is fenced alone waits for 700 ms. A longer wait would reach the default `deadlock_timeout`, which could fail a legacy writer, and the watchdog's timeout. Transactions that always outlast it still stall the cutover.

## Why the rest stays

A longer wait was tried with the fence's SQL alone, on PostgreSQL 15, with a transaction starting every 100 ms, three times each:

| Transactions | Timeout | Fence | Longest wait of a writer |
|---|---|---|---|
| 1.2 s | 0.7 s | Timed out | 0.69 to 0.70 s |
| 1.2 s | 1.5 s | Closed | 1.11 to 1.12 s |
| 3 s | 1.5 s | Timed out | 1.50 s |
| 3 s | 5 s | Closed | 2.91 to 2.92 s |

New writers must wait until the open transactions end, so no timeout serves transactions above 2 s within the limit of 2 s, unless it aborts them. Shorter ones could be served,
but only if the nodes' watchdog also waited longer before it reopens the fence of a dead importer, which has the same limit. That was not tried.

## Cost

While a long transaction holds such a bucket, its other writers wait for up to 700 ms instead of 250 ms.

## Test

`PostgresCutoverTest#fenceWaitsLongerForABucketWhoseAttemptsKeepFailing`.
