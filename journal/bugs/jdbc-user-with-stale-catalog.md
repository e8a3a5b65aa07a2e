# A JDBC projection does not start again for a user that can read a stale catalog

Found by a model tester of connectors.

**How it showed.** After a move to another user and back, and `DROP SCHEMA`, the error stayed `relation "entries" does not exist`.

**Cause.** `JdbcCatalogSchema` selects any readable catalog with a build, although that build's schema is gone.

**Fix.** Not fixed, and no change was tried.

**Test.** `verification/known-issues/catalogs/previous-user-cannot-start-again.py`, which is expected to fail.
