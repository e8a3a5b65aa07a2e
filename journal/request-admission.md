# What a request reserves, and what a wait holds

**Problem.** Charging only bodies [lost leases](bugs/dropped-response-loses-leases.md), [exhausted the heap](bugs/requests-exhaust-store-heap.md) and let [waits stop a node](bugs/waits-stop-idle-node.md).

**Design.** HTTP and gRPC create one `RequestScope` for each request, and `Forwarder` uses it. It holds a reservation, a wait and a turn, and the transport closes it once the response is charged. `FairBudget` gives each key half of what the others leave. The key is a stream type or a projection, because the store does not know the application before it routes the request.

A signal without `waitMs` reserves nothing. It allocates the scope with two futures and a copy of the forwarder's references, and takes the scope's uncontended lock at the end.

| Option | Result |
|---|---|
| Reserve 8 MiB when a poll starts | Rejected by counting: four idle pollers would fill a share. A poll reserves when it has grants |
| Return the leases of a dropped response | Rejected: the return can fail too, and costs two commits for each effect |
| Reserve leases in the connection's share of `responses` | Rejected by reading: all forwarded requests use one connection, so other applications' queries would be refused |
| Cancel the calls of a disconnected batch | Not done: a closed connection looks like a half-closed one, whose client expects its results. The reservation lasts until the calls end |
| Queue every batch for up to 10 s | Tried: memory was bounded, but all 5,399 attempts of callers with a timeout of 1 s timed out. A queue older than 0.5 s now refuses new batches |
| Continue a short page of rows with further reads | Rejected: a partition's rows would have several watermarks. The listing starts again with a higher count |
| Raise the count of every partition when a page of rows is short | Tried: with keys that start with a stream ID, 10,000 rows over 512 partitions still took 22 s. Only the partitions whose reads end first get a higher count |
| Ask each partition of a search only for its even share | Not enough: equal values are ordered by slot, so a page comes from few partitions. Those are read again with the whole limit |
| Catch `OutOfMemoryError` in the forwarder | Rejected: `CompletableFuture` can fail while it stores the error. The JVM's option exits first |

**Not covered.** Reads of one row, event streams and the replies of a batch reserve nothing. They are charged when they arrive.
