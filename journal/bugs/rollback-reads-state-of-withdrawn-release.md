# After a rollback, old code continued from a state that new code had stored

Found by a model tester of replay and rollbacks.

**How it showed.** A takeover changed a private field from cents to mills. After its finalization, a reset or a migration stored the state. The restored release then paid 1,000 instead of 100.

**Cause.** Every release decoded a `RESET` or `MIGRATED` record as its own state. No replay computes that state, so no digest differed.

**Fix.** From feature level 5, a rollback records the releases that have written since its target. Another release reads their stored states only if it, or the restored release, computes the same reset or migration. Otherwise the stream has diverged. [The options](../result-invariants.md#stored-states).

**Cost.** Until the withdrawn release is retired, each load of a stream with a stored state reads that record. If the withdrawn release wrote it, and it is not a migration with a snapshot of its source, the load also replays the history before it, until the stream's next step. A stream also parks if the restored release has no such migration.

**Test.** `RolloutResultTest.restoredReleaseDoesNotReadAStateInAnotherUnit`, `restoredReleaseContinuesFromAStateThatItComputesToo`
