# A shadow continued from a migrated state that it had never compared

Found by a model tester of the core promises.

**How it showed.** A takeover fixed a migration that threw, and changed a private field from cents to mills. A workflow migrated, the takeover was rolled back, and the old code paid 1,000 instead of 100.

**Cause.** A return to the shadow checks no stored state, because the shadow has compared each one. But a migration skipped that comparison if the shadow refused it.

**Fix.** Such a migration is refused until `finalize`, like one on which the releases differ. A rollback after that parks the workflow.

**Rejected.** Comparing the views misses a field outside the view. Recording the writer at every return to a shadow would make the commonest rollback replay each reset, and would leave a parked workflow without a release that answers its queries.

**Cost.** A takeover that adds or fixes a migration must be finalized before workflows use it.

**Test.** `RolloutResultTest.migrationThatTheShadowCannotRepeatWaitsForFinalization`
