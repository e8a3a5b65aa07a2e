# The marker's SQL failed in a read-only PostgreSQL database

Found by a model tester of markers.

**Symptom.** After `default_transaction_read_only` had stopped the writers, the SQL failed with 25006.

**Cause.** Creating a temporary function counts as a write.

**Fix.** The session is writable while the functions are created. Its default is then restored, because a pool may give that session to a writer.

**Cost.** The first fix, a `READ WRITE` transaction, [committed the caller's](import-marker-commits-transaction.md).

**Test.** `PostgresValueTest#markerIsComputedInAReadOnlyDatabase`.
