# One step with many timers stopped every replica

Found by a model tester of the replicated store.

**Symptom.** A workflow with a key of 3,000 bytes started 140,000 timers in one step. With a heap of 1 GiB, all nodes ran out of direct memory, and again at each restart.

**Cause.** A task stores its stream's ID three times, so a step of 5 MB wrote 1.3 GB. The page pool grew until the JVM refused, and the commit would have copied every due key to the heap.

**Fix.** From feature level 3, a stream's tasks are [limited](../../docs/reference/limits.md) by the length of its ID. That also bounds the commands that remove or park all of them.
A restore is exempt. At every level, pages beyond the pool's capacity come from an arena that the flush frees, and a transaction with more than 8 MiB of due keys
rebuilds the queue cache instead of copying them.

**Cost.** Below level 3, such a step is accepted, and each replica briefly needs as much native memory as it writes.

**Rejected.** A limit on the writes of one command: a stream that had collected many timers could then never be closed or deleted.

**Tests.** `WriteLimitTest`, `LargeEntryTest.aTransactionAboveTheBudgetTakesNoMoreDirectMemory`.
