# A JDBC projection does not start again for a user that can read a stale catalog

Found by a model tester of connectors.

**How it showed.** After a move to another user and back, and `DROP SCHEMA`, the error stayed `relation "entries" does not exist`.

**Cause.** `JdbcCatalogSchema` selected any readable catalog with a build, although that build's schema was gone.

**Fix.** A catalog is usable only with `CREATE` on it, which its DDL needs anyway. If the live schema does not exist, the cluster that owns the projection discards its builds and starts again.

**Cost.** One more statement when an owner starts or retries.

**Rejected, or still open.** A live schema that an operator renames counts as dropped. Its tables are not touched.

**Test.** `JdbcProjectionTest.staleCatalogDoesNotWriteTheTablesOfAnotherCatalog`
