# A resynchronization retracted every past version of a row

Found by a model tester of imports.

**Symptom.** With partial row images, a projection counted -20 rows instead of 10 after `import resync`.

**Cause.** `RowSet` removed a row only by its full before-image, so an update without one left the old version in the set.

**Fix.** The retraction, and its verification, find the row of a missing or partial before-image by its primary key.

**Cost.** One index entry per row of the stream that is being retracted. A key other than `id` must still be in
`source.primaryKeys` at the resynchronization.

**Test.** `ChangeLogResumeTest.resynchronizationRetractsOnlyTheCurrentRowsOfALogWithPartialImages`.
