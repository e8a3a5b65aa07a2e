# 64 unavailable partitions stopped a subscription to the others

Found by a model tester.

## How it showed

With 128 of 256 partitions unavailable, a readable record did not arrive in 30 s.

## Cause

Their reads kept all 64 slots for pending reads.

## Fix

A read without an answer stops counting after 200 ms, or after twice the last answer's latency, so that a slow link does not multiply the reads.
A model tester then showed that a pause of 2 s buffered a page of every partition. A page beyond the 64th is now discarded, and read again.

## Test

`SubscriptionTest#unansweredReadsNeitherStopOthersNorFillTheBuffer`. The script's twelve records then took 0.2 to 1.6 s.
