# The marker's SQL released the operator's table lock

Found by a model tester of markers.

**Symptom.** After `BEGIN`, `LOCK TABLE` and the SQL in one psql session, a legacy update committed and was missing from the live workflow.

**Cause.** The fix for [read-only databases](import-marker-read-only-database.md) added `BEGIN` and `COMMIT`. A nested `BEGIN` is only a warning.

**Fix.** The SQL has no transaction control. It turns `default_transaction_read_only` off while it creates its functions, and then restores it.

**Cost.** A session that is interrupted between those statements stays writable. The SQL fails in a read-only transaction that has already run a query.

**Test.** `PostgresValueTest#markerKeepsTheLocksOfItsTransaction`. `#autocommittedMarkerStatementsLeaveTheSessionReadOnly` checks the restored setting.
