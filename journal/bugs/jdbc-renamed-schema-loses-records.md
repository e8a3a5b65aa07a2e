# A schema that was renamed and put back lost records

Found by a model tester of projections.

**How it showed.** The tables lacked a record that `projection wait` confirmed.

**Cause.** [The projection started again](jdbc-user-with-stale-catalog.md) in a new schema, and that checkpoint continued in the old tables.

**Fix.** Each commit compares the live build with the build ID in the schema's watermark view, and stops on a mismatch.

**Cost and limits.** One more query per page. The check needs the view.

**Test.** `JdbcProjectionTest.staleCatalogDoesNotWriteTheTablesOfAnotherCatalog`
