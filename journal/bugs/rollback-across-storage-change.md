# A rollback to keyed rows returned partial totals

Found by a model tester of clients.

**How it showed.** A keyed projection moved to PostgreSQL. After the rollback, reads returned a part of the total until the rows had been computed again.

**Cause.** The move deletes the keyed rows like a removal, which also forgot how far they had reached.

**Fix.** While the name stays deployed, the checkpoint keeps that cursor, and no read returns rows behind it. Tables outlive a move in the other direction, and continue from their checkpoint.

**Cost.** Row reads fail with `UNAVAILABLE` until the rows have caught up.

**Rejected, or still open.** Keeping the rows would keep those of erased streams, because no projector applies deletions to them.

**Test.** `ProjectionExactnessTest.rollbackToKeyedRowsReturnsNoFewerRecordsThanEarlierReads`
