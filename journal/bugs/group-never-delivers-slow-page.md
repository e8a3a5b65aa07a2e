# A consumer group never delivered a slow page

Found by a model tester.

## How it showed

A page that took over 2 s, on a slow link or with a slow upcaster, was read again and again without an error. A partition that was 300 ms further away than a busy one never got into a batch.

## Cause

A poll dropped each read or lease that missed a fixed timeout, and kept no record of that.

## Fix

The consumer keeps the latency of each partition that answered late. Such a partition only starts batches, and gets twice that time. A batch always waits for the lease of its first page.

## Cost

The first slow page is read twice. A poll can exceed its wait by the time that such a page needs.

## Test

`GroupConsumerTest#slowPartitionIsDeliveredBesideABusyOne`.
