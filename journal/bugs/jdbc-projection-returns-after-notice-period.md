# A JDBC projection that missed a deletion blamed a restore

Found by a model tester of clients and connectors.

**How it showed.** A rollback removed the projection, a stream was deleted, and its notice period ended. When the projection returned it stopped, with an error about disk snapshots.

**Cause.** The history check took every `INVALID_ARGUMENT` for a cursor of another history, including `DELETIONS_MISSED`.

**Fix.** The error names the missed deletions and `--replace-tables`.

**Cost.** None.

**Rejected, or still open.** The projection still stops. To continue would keep the rows of erased streams, and an automatic replacement would drop the only copy of what deleted streams contributed.

**Test.** `ProjectionExactnessTest.returningTablesThatMissedADeletionNameTheCauseAndItsRemedy`
