# Harmless events were reported as gaps

Found by a model tester of imports, and one of retention.

**Symptom.** `IMPORT_GAP` followed `VACUUM FULL` of a table with an added column, a renumbering under a deferrable key, and
`import verify` after a workflow's deletion.

**Cause.** The rewrite clears `atthasmissing`, which changes the column's `xmin` as `ALTER COLUMN ... TYPE` does. The row
fingerprints were a set, although two rows can be equal within a transaction. The verification ignored tombstones.

**Fix.** For a column with a default, the catalog check also compares the default's `xmin`, which only the type change renews.
From feature level 3, a fingerprint has a count. The verification skips deleted streams of completed buckets.

**Cost.** One more read per change at level 3. `VACUUM FULL` still stops an import that began on release 0.2.0, or one whose added
column has lost its default.

**Test.** `PostgresFeedTest.vacuumFullOfATableWithAnAddedColumnIsNoGap`, `ChangeLogResumeTest.rowsMayBeEqualWithinATransaction`
and `ImportRetentionTest.deletedStreamIsNoGap`.
