# The migration of a diverged workflow read the withdrawn release's state

Found by a model tester of rollbacks.

**How it showed.** A finalized takeover stored mills instead of cents in a reset, and was rolled back. The migration that repaired the parked workflow expected cents, needed no flag, and turned 100 cents into 1,000.

**Cause.** Only the withdrawn release computes a diverged workflow's state. A migration was checked against that state, in which it changed no field.

**Fix.** Such a stream is migrated only with `--accept-state-of RELEASE`. The refusal prints the state and the flag. The flag names the release, because the streams of one job may have diverged under releases with different units. It applies at every feature level.

**Rejected by reasoning.** Comparing both releases at the last record that both replay passes for a balance of 0, and has nothing to compare if the first record diverges. Migrating the restored release's state of that record drops the later signals. Comparing query results misses a field outside the view.

**Cost.** The repair of a diverged workflow needs the flag also if the units agree. A worker of 0.4.0 has no such check.

**Test.** `RolloutResultTest.migrationReadsAWithdrawnStateOnlyIfItsReleaseIsNamed`, `RollbackTest.divergedStreamsParkAndBlockNothingElse`
