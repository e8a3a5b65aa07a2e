# A rollback hid that JDBC tables were incomplete

Found by a model tester of JDBC projections.

**How it showed.** During a database outage, a deploy set `forgetsDeletedStreams`, an unapplied workflow was deleted, and the deploy was rolled back. The tables lacked its row, and `error` was empty.

**Cause.** A projection whose version was unchanged since generation 1 had no `ProjectionChange`, so its `retention_generation` was not stored.

**Fix.** Such a JDBC projection gets a `ProjectionChange` with `generation` 0, which is what the other readers saw without one.

**Cost and limits.** One entry for each such projection. Below feature level 3 the field is not stored, and the bug remains. Raising `generation` there instead was not tried, because it also marks builds as withdrawn.

**Test.** `RetentionGenerationTest.recordsEachChangeOfForgetsDeletedStreams`, which failed before the fix.
