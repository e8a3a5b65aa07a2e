# A migration under a shadow was not compared

Found by a model tester of unconfirmed leads.

**How it showed.** A takeover changed a `@Migration`, and `workflow migrate` stored 70 cents instead of 700. The rollback kept them.

**Cause.** The shadow only had to read the new release's result.

**Fix.** The shadow runs its own migration too. If that state differs from the new one as the shadow reads it, the stream is not migrated.

**Cost.** One more migration call for each stream until finalization.

**What failed, and what remains.** Reverting the takeover, as after a step, was rejected: the job's other streams would then migrate with the code that the operator replaced. A shadow without a working migration compared nothing, which [was a bug](shadow-reads-uncompared-migration.md).

**Test.** `ShadowTest.migrationCommitsOnlyIfTheShadowComputesTheSameState`.
