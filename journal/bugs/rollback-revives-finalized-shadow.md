# A rollback revived a shadow that 0.3.0 had finalized

Found by a model tester.

## How it showed

After the upgrade, `rollback --to` gave a closed workflow the wrong fee of a release that two takeovers had replaced.

## Cause

In 0.3.0, a takeover of any version finalized all earlier ones. The search for a generation's shadow ended only at an explicit finalization.

## Fix

It also ends at the takeover of another version.

## Test

`RolloutPlanningTest#rollbackRestoresNoShadowThatAThirdLevelTakeoverOfAnotherTypeFinalized`
