# A completed workflow that no release replays never ran its effect

Found by a model tester of leads from reading the code.

## How it showed

After a restart the workflow parked, and neither `unpark` nor `cancel` accepted it.

## Cause

Only cancelled and diverged workflows finished their tasks without a state.

## Fix

Every completed workflow does, since no outcome reaches its logic. It still parks while its version is unserved, or to report the mismatch of a takeover.

## Cost

Such a workflow no longer shows its replay failure by parking; `pinlog replay` finds it.

## Test

`ParkingTest.completedStreamThatNoReleaseReplaysStillFinishesItsTasks`
