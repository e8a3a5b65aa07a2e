# A chunk exhausted the importer's heap

Found by a model tester of connectors.

**Symptom.** With a heap of 256 MiB, the importer ran out of memory after 300 MiB of inserts with increasing keys, and on a table of 14 MiB whose text has 324 MiB.

**Cause.** A chunk's key range is fixed at the first start, from the table's compressed size. The copy and the verification held a whole chunk in memory.

**Fix.** The reader passes on each row. The verification hashes it at once, and the copy spills to `feed.spoolDirectory` beyond a quarter of the heap.

**Cost.** Temporary disk space. One bucket's rows of a chunk, and so one entity, must still fit in the heap.

**Test.** `ChunkBufferTest`. Both cases complete with 256 MiB.
