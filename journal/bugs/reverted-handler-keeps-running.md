# A reverted takeover's handler kept running

Found by a model tester of effect attempts, handlers and reversals.

## How it showed

A claim was paid twice the amount after the reversal, if a later version was ramping, or if a later deploy was rolled back. A test showed the same for a release that had become a supplier.

## Cause

A partial reversal kept the current release and the suppliers, and a plain rollback restored those of its target.

## Fix

Both derive the reverted releases from the generation records, which every release has written. They restore the last current release that is not reverted, stop new streams on the versions that the reverted JAR added, and rank that JAR after the earlier suppliers and the streams' own releases.

## Cost

The release that a partial reversal would restore cannot be retired before finalization. A reverted release that 0.2.0 has already left current stays so until the next deploy or rollback; `verification/known-issues/upgrades/reverted-release-stays-current.py` shows that. A repair during the upgrade was rejected without an attempt: with no command from the operator, and possibly months later, it would bring back older handlers, remove that JAR's projections and move new streams to an older version.

## What failed

The first fix left the rollback of the reverted deploy nothing to change. It committed nothing, so repeated rollbacks never reached earlier deploys. Such a rollback now commits a generation.

## Test

`RolloutPlanningTest.reversalBelowALaterRampWithdrawsTheCurrentRelease`, `rollbackMakesARevertedReleaseCurrentOnlyByItsGeneration` and `HandlerPlanningTest`. `rollbackOfALaterDeployKeepsATakeoverReverted` and `mismatchAfterLaterDeployWithdrawsTheVersionAgain` had expected the reverted JAR to keep its new streams or stay current.

The [binding table](../bindings.md) has since fixed this, and a scenario has replaced the script.
