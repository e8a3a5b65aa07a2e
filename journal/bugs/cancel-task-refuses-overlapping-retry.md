# `cancel-task` refused a retry that overlapped its first attempt

Found by a model tester of replicas.

**How it showed.** A retry got a final `NOT_FOUND`, although its request had cancelled the effect.

**Cause.** It looked for the stored cancellation only before it read the task, and the first attempt committed in between.

**Fix.** Every failed cancellation looks its request ID up again before it reports the failure.

**Cost and limits.** One lookup for each failure, and one for each cancellation of a timer or a signal. Below feature level 3, an effect's failure event lacks the ID.

**Test.** `ResetTest.overlappingAttemptsOfAnEffectsCancellationSucceed`. It failed before the fix, when the tester's script, which goes through a node, no longer did.
