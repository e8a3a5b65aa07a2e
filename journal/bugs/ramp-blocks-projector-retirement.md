# A withdrawn projector could not retire beside a running ramp

Found by a model tester of recent fixes.

## How it showed

A ramp with a faulty projection version was rolled back to an earlier ramp. Its retirement was refused for other code, so its rows stayed.

## Cause

A whole projection could return only to the current release.

## Fix

It may also return to a ramping release.

## Cost

None.

## Test

`SchemaCompatibilityTest.retirementReturnsAWholeProjectionToARunningRamp`, which failed before the fix.
