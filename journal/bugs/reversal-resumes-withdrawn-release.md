# A reversal put a withdrawn release back in service

Found by a model tester of deploys.

**How it showed.** After `rollback --park`, a takeover by the fix and one more deploy, the first step that the fix corrects reverted the takeover. The withdrawn release then served its version and all new streams, and paid claims twice.

**Cause.** `RollbackPlanner.planReversal` restored suspensions and routing only if the takeover was the last generation.

**Fix.** A reverted version gets back no more than it had before its takeover: it is suspended if it was, and gets no new streams if it got none. A later `rollback` keeps that routing. A `rollback` of the fix itself, which would also have resumed the parked release, parks the version again.

**Cost.** A reversal reads the generations that it already loads.

**What failed, and what remains.** Restoring the whole generation before the takeover was rejected, because later deploys must stay. Restoring only the suspension left a start version without a release.

**Test.** `RolloutPlanningTest.mismatchAfterLaterDeployWithdrawsTheVersionAgain` and `rollbackOfAFixDoesNotResumeTheParkedRelease`.
