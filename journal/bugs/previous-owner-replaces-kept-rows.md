# An owner on 0.2.0 replaced kept rows, and no error said so

Found by a model tester of projection checkpoints.

**How it showed.** At feature level 2, version 2 was refused after a deletion. An owner on 0.2.0 completed it. After the upgrade the total was 10 instead of 11, and `error` was empty.

**Cause.** The refusal was only in memory.

**Fix.** The refused build stores `omits_deleted_streams`. Release 0.2.0 preserves that field, so later owners report the rows as incomplete.

**Cost and limits.** One checkpoint write for each refused build. An owner on 0.2.0 still replaces the rows, because it has no such refusal.

**Test.** `ProjectionExactnessTest.unchangedProjectorInAnotherReleaseContinuesTheLiveRows` checks the stored field of tables. Keyed rows and the owner on 0.2.0 were checked only with the finder's script.
