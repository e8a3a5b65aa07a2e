# A burst of stream type declarations stopped every replica

Found by a model tester of the replicated store.

**Symptom.** One client acquired streams of 10,000 new types at once. With a heap of 1 GiB, all nodes ran out of direct memory, and again at each restart.

**Cause.** Each change wrote the whole catalog to the memtable, which is frozen only between log entries. The writes of an entry were quadratic in its declarations.

**Fix.** Commands change the catalog in memory, and the commit writes its last revision. Results and stored bytes are the same, so the change needs no
feature level, and an entry that is already committed applies.

That alone left the partitions too busy to answer, because each declaration also indexed the whole catalog again. A declaration now shares the previous revision's indexes.

**Cost.** None. Other changes, such as the handoff of a whole type, still take time in proportion to the catalog.

**Rejected.** One key per stream type would change the format, and so would not help a cluster that is already stopped.

**Tests.** `CatalogTest`, `LargeEntryTest.anEntryOfManyDeclarationsWritesTheCatalogOnce`.
