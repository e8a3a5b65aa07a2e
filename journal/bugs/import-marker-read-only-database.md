# The marker's SQL failed in a read-only PostgreSQL database

Found by a model tester of markers.

**Symptom.** After `default_transaction_read_only` had stopped the writers, the SQL failed with 25006.

**Cause.** Creating a temporary function counts as a write.

**Fix.** The functions are created in a `READ WRITE` transaction. The session's default stays, because a pool may give that session to a writer.

**Cost.** The SQL commits, so it cannot be part of a larger transaction.

**Test.** `PostgresValueTest#markerIsComputedInAReadOnlyDatabase`.
