# A hotfix misses an unchanged handler of a ramp

Found by a model tester of ramps.

## How it showed

The ramping version kept the faulty handler, with a warning in the plan.

## Cause

By reading: the handler's fingerprint covers the shared code that the ramp changed.

## Fix

Not fixed, and no change was tried.

## Cost

None.

## Test

`verification/known-issues/ramps/hotfix-misses-unchanged-ramped-handler.py`, which is expected to fail.

The [binding table](../bindings.md) has since fixed this, and a scenario has replaced the script.
