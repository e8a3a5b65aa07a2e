# A second takeover revived the check of an old rollback

Found by a model tester of operations, before the release of [that check](rollback-reads-state-of-withdrawn-release.md).

**How it showed.** Release B was rolled back, deployed again and finalized. Later, two takeovers without a finalization parked a healthy workflow. If the release before B had been retired, every backup and every cut of the standby failed on its deleted JAR.

**Cause.** A writer's entry applied whenever its reader was among the withdrawn releases. A deferred finalization lists its shadow there too.

**Fix.** The planner ends an entry in the change that removes its last reader, or that lets it serve without a shadow, and clears the releases that it kept. The invariant: only a rollback starts a check. `ApplicationModel` asserts that after every transition of the planners' model tests, and `ClosedResultModelTest` violated it at seeds 93 and 212.

**Cost.** None.

**Test.** `RolloutResultTest.checkEndsWhenTheWithdrawnReleaseServesAloneAgain`
