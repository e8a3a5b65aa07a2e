# A reversal left the faulty release current

Found by a model tester of the operator's tools.

## How it showed

After the retirement of an unrelated release, a reversed takeover's effect handlers kept running. A test showed the same after a later deploy and its rollback.

## Cause

Any generation after the takeover counted as a later deploy.

## Fix

A reversal is whole while the takeover is the last deploy in effect. A release that the reversal needs cannot be retired before finalization.

## Cost

That retirement waits for `pinlog finalize`.

## Test

`RolloutPlanningTest.reversalAfterARetirementIsWhole` and `reversalAfterTheRollbackOfALaterDeployIsWhole`
