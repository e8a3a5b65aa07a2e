# A JDBC reader got a new watermark with an old table

Found by a model tester of clients and connectors.

**How it showed.** A statement named a table before `pinlog_watermarks`, and a rebuild switched between the two lookups. Its watermark covered a record that its table lacked.

**Cause.** PostgreSQL resolves each name separately, and renaming a schema locks none of its tables.

**Fix.** The view returns the lower watermark of its own build and of each earlier build in whose schema the session holds a lock. That lock also keeps the earlier build and its checkpoints from being dropped.

**Cost.** A read of the view scans `pg_locks` while an earlier build exists.

**Rejected.** Locking the old tables for the switch would let readers postpone it without limit. Using the earlier build's watermark for every session would freeze it while a dependent object keeps that schema.

**Test.** `ProjectionExactnessTest.readerOfAReplacedTableGetsTheWatermarkOfThatTable`
