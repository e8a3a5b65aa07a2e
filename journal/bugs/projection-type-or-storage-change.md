# A change of type mixed two builds, and a move to PostgreSQL went live empty

Found by a model tester of clients.

**How it showed.** Between the totals 16,000,000 and 200,016 of two types, reads returned 2,000,013. After a move to PostgreSQL, and after its rollback, the watermark was 0 with `rebuilding` false.

**Cause.** Partitions and clients tell keyed builds apart only by their version. The two kinds of storage have unrelated runners, and keyed rows are deleted at once.

**Fix.** A deploy that changes the type of keyed rows must change the version. One that changes the kind of storage needs `--remove-projection`.

**Cost.** Both deploys were accepted before.

**Rejected, or still open.** Adding the type to a build's identity would leave existing clients mixing rows. A rollback is never refused, and [needed another fix](rollback-across-storage-change.md).

**Test.** `SchemaCompatibilityTest.changeOfProjectionTypeNeedsVersionAndChangeOfStorageNeedsFlag`
