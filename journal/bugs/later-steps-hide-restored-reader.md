# A rollback parked a workflow whose stored state the restored release had already read

Found by the transfer simulation, in seed 8 of a build whose schedules made one more read.

**How it showed.** A release took over a workflow with a reset, executed steps, and was rolled back. After more steps, a rollback to its generation restored it, and parked the workflow. With fewer later steps the workflow continued.

**Cause.** The check of a stored state passes if a release that is not withdrawn has executed a step since. It searched only the last records that have a step, although a rollback can restore a release whose steps come earlier.

**Fix.** Before the check fails, it searches the whole segment.

**Cost.** A diverged stored state costs one more read of its segment.

**Test.** `RolloutResultTest.laterStepsDoNotHideThatTheRestoredReleaseHasReadAState`
