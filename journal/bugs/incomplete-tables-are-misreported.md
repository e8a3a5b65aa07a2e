# Incomplete rows were reported too early, or not at all

Found by model testers of upgrades, and by a model's review of the documented faults.

| How it showed | Cause | Fix |
|---|---|---|
| `projection wait` succeeded on incomplete tables | It compared only the watermark | It fails unless it allows incomplete rows. Each read of the checkpoint also tests the view, which covers the other partitions without a request to them |
| `pinlog_watermarks` kept failing after a return to 0.3.0 | An upgraded node replaced the view at feature level 3 | The view changes only from level 4 |
| `finalize-upgrade` made projections unreadable without a word | It reported only blocked searches | It names each, with the cause and the remedy |

A wait for keyed rows is unchanged, because their read fails by itself.

**Cost.** Four index lookups in PostgreSQL's catalog for each page. A view that 0.4.0 has replaced stays so until level 4.

**Test.** `ProjectionExactnessTest#waitFailsWhileTheTablesAreIncomplete`, `JdbcDatabaseTest#viewReportsIncompleteRowsOnlyFromFeatureLevelFour`, `StoredDataTest#opensDataDirectoriesAndContinuesTheirWork`
