# Valid requests exhausted the store's heap

Found by model testers.

**How it showed.** A store with 1 GiB exited, or stayed in full collections, under 150 callers that retried batches of 1,000 signals, 200 polls for 8 MB each, 16 row listings over 64 partitions, or one listing of 10,000 rows over 512. Some `OutOfMemoryError`s were swallowed by futures, whose callers then waited forever.

**Cause.** A request was charged for its body, and not for its calls, its partitions' pages or its response. A listing asked every partition for the whole limit at once.

**Fix.** These requests [reserve memory](../request-admission.md) before they start. A listing asks each partition for its share, and keeps only what can be in the page. A store exits on an `OutOfMemoryError`.

**Cost.** With 1 GiB, one stream type has 16 full batches in progress on a node, and one projection of 16 or more partitions has two listings. A row read over more than 16 partitions takes several round trips: four for 1,024 with small rows. A page of rows ends at 16 MiB.

**Tests.** `ListingTest`, `FairBudgetTest`, `RequestAdmissionTest.batchReservesMemoryForEachSignal` and `onlyTheStoreExitsOnOutOfMemoryError`
