# A harmless rollback parked a workflow that was reset under load

Found by a model tester of the core promises, before the release of [the check of stored states](rollback-reads-state-of-withdrawn-release.md).

**How it showed.** A long history was reset while signals arrived. After the rollback of a changed log message, the workflow parked.

**Cause.** A reset reapplies the records that arrive while it reads the history. Its record did not say which those were, so the repeated reset discarded them, or chose another target.

**Fix.** From feature level 5, the record has the first such position.

**Cost.** A few bytes in such a record. A reset that was stored below level 5 lacks the position, so a rollback at level 5 still parks its workflow.

**Test.** `RolloutResultTest.restoredReleaseRepeatsAResetWithConcurrentSignals`
