# A comparison that could not be made counted as passed

Found by a model tester of takeovers.

**How it showed.** A result changed from 250 to -250, after a finalization on busy cores, or during a reset.

**Cause.** A baseline that timed out looked like no baseline. One that was read after a reset was in another segment than the serving release, which then had no state to compare.

**Fix.** `Baselines.selectBaseline` fails with `NOT_COMPARED`, for jobs, queries, migrations and archives. A baseline that is read after a reset or migration replays up to the head of the other replay. Resets, migrations and the divergence check no longer take a timeout for a divergence.

**Cost.** The takeover of code that always times out needs `--skip-unreplayable`. Until its finalization, a query of such a closed stream fails.

**Test.** `RolloutResultTest.streamWhoseBaselineTimesOutHasNotPassed`, `resetBetweenTheTwoReplaysDoesNotSkipTheComparison`, `ClosedResultModelTest`
