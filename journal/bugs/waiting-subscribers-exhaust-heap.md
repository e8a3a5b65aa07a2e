# Waiting subscribers exhausted the store's heap

Found by a model tester of the promises. A regression of the [idle waits](../idle-readers.md).

**How it showed.** 2,800 waiting `/v1/changes` requests on one node with 128 partitions filled a heap of 512 MiB. Signals failed, and once the store exited. Separately, a waiting subscriber of a cut-off node got its error after 11.7 s, instead of 10 s.

**Cause.** Each subscriber held one request of about 2 KiB in every partition, outside all budgets. The leader's limit of 100,000 waits ignored the heap. A probe had 6 s, and its repetition 5 s more.

**Fix.** `SharedProbes` merges the probes with the same partition, log index and wait. Only reads move a cursor, so an old shared answer loses nothing. Each caller probes the first partition itself, so a revocation still ends its subscription.
A subscriber's remaining 360 bytes per partition, half of which are its cursors, are reserved in a third of the heap. A leader's waits for an entry get a sixteenth, above which the caller polls. That includes those of the indexes. A node's probe waits for 3 s.

That was not enough with 256 partitions on saturated cores: the heap filled again. Overdue reads do not count against a subscription's limit of 64, so pending reads are now charged too. The next run, on less busy cores, refused the subscribers above about 1,800, and its signals took at most 2.7 s.

**Rejected.** A reservation in the `waits` budget would admit 20 subscribers with 1,024 partitions and a heap of 1 GiB. A timeout of 3 s for the repeated probe would end subscriptions at a slow failover.

**Result.** In one run each, the 2,800 subscribers were all served with 225 MB of live heap and signals of at most 0.8 s, and the errors came after at most 8.4 s.

**Cost.** A node renews its probes every 3 s instead of 5 s. With 1,024 partitions and a heap of 1 GiB, it refuses subscribers above about 900.

**Test.** `IdleSubscribersTest`, `WaitingQueriesTest#exhaustedBudgetAnswersWithoutAWait`.
