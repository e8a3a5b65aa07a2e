# Subscribers that connected at once exhausted the store's heap

Found by a model tester of the [shared probes](waiting-subscribers-exhaust-heap.md). Release 0.4.0 has it too.

**Symptom.** 4,000 simultaneous requests of `/v1/changes`, with 128 partitions and a heap of 256 MiB, ended the store with an `OutOfMemoryError` in three runs of three.

**Cause.** A subscriber's cursors were charged only once it had opened. Until then it held its checkpoint and its own cluster map.

**Fix.** They are charged first, from the node's partition count. With `from=latest`, so is one read for each partition.

**Cost.** A burst gets `OVERLOADED` sooner. With 1,024 partitions, about 140 subscribers for each GiB of heap can be opening at the latest position at once.

**Test.** `IdleSubscribersTest#subscriberIsChargedWhileItWaitsForTheClusterMap`.
