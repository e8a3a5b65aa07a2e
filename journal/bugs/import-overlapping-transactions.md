# Overlapping transactions stalled a cutover

Found by a model tester of imports.

## How it showed

A bucket with 40 transactions per second, of about 0.5 s each, was never cut over.

## Cause

Its fence waited a fixed 250 ms for the open transactions, and one always had longer to run.

## Fix

After three attempts, a bucket that is fenced alone waits for 700 ms. A longer wait would reach the default `deadlock_timeout`, which could fail a legacy writer, and the watchdog's timeout. Transactions that always outlast it still stall the cutover.

## Cost

While a long transaction holds such a bucket, its other writers wait for up to 700 ms instead of 250 ms.

## Test

`PostgresCutoverTest#fenceWaitsLongerForABucketWhoseAttemptsKeepFailing`.
