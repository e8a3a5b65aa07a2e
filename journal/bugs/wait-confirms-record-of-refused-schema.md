# `projection wait` confirmed a record that a refused schema lacked

Found by a model tester of projections.

**How it showed.** After an undone rename, `error` named both builds, but the wait for a missing record exited 0.

**Cause.** [Only commits](jdbc-renamed-schema-loses-records.md) checked the schema's build. The status still had the other build's watermark.

**Fix.** An owner checks the build at its start and after each error. On a mismatch its status sets `pending_stream_type`, as for another database, so no wait succeeds until a commit passes the check.

**Cost and limits.** A wait can succeed between the rename and the owner's next two polls. The status keeps the other build's watermark.

**Test.** `JdbcProjectionTest.staleCatalogDoesNotWriteTheTablesOfAnotherCatalog`
