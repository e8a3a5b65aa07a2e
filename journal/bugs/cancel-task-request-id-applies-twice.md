# The request ID of an effect's cancellation was applied again

Found by a model tester of replicas.

**How it showed.** One request ID cancelled two effects, and then stored a signal.

**Cause.** The failure event had the effect's request ID. The operator's was in another field, which the store does not index.

**Fix.** From feature level 3, the record has the operator's request ID, and that field is removed. The effect's own outcome needs no ID to be dropped, because its task is no longer pending.

**Cost and limits.** The fault remains below level 3. The cancellation of a signal refuses a used ID, but stores no record with its own.

**Test.** `ResetTest.requestIdOfAnEffectsCancellationHasNoOtherUse`.
