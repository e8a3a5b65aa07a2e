# `/v1/changes` refused its own cursor

Found by a model tester of clients.

## How it showed

With a backlog on 64 partitions and keys of 1,000 characters, the returned cursor had up to 53,000 characters, and the next request got 413.

## Cause

A partition's cursor holds a stream ID while it is inside a window, and every partition could be inside one. Without any ID, about 1,000 partitions exceed the request line too.

## Fix

A page keeps at most 10 KiB of IDs, plus one. It discards a partition's records that would exceed that, and ends the others at their windows, so each partition gets its turn. `POST` takes the cursor in its body, for any number of partitions.

## Cost

Some records are read again while long IDs fill the cursor.

## Test

`SubscriptionReaderTest.checkpointWithLongKeysFitsInAUrlAndReachesEveryPartition` and `HttpApiTest.pagesListsAndSubscriptionsAcrossPartitions`
