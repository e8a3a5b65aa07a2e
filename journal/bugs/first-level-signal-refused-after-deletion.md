# A signal that was applied at feature level 1 was also refunded

Found by a model tester of retention.

## How it showed

The sender was parked before it had recorded the delivery. After the upgrade the receiver was deleted, and its tombstone refused the retry.

## Cause

A deletion waits for the senders that the receiver lists. A record of level 1 names no sender.

## Fix

Before its first deletion of a workflow, a worker scans the cluster's pending deliveries for applied ones, and waits for their senders too. Level 2 adds no such delivery, so the scan is repeated only when the worker gains a partition.

## Cost

That deletion needs every partition, and one read for each pending delivery.

## Test

`DeliveryTest.receiverOfAFirstLevelSignalIsDeletedOnlyAfterItsSenderHasRecordedIt`

The finder's script now fails in its set-up, because level 1 refuses a release with a `RefusalHandler`. A copy without the handler, which counts each payment without `SignalDelivered` as a refund, fails on 0.2.0 and passes on `6dd0379c`.
