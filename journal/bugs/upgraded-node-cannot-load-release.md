# An upgraded node could not load a release that 0.3.0 ran

Found by a model tester.

## How it showed

A projector had a method of its own named `applyCancellation`. After the upgrade, the whole release failed to load, and its workflows parked. An `applyCancellation` with other parameters also counted as implemented, and rows stayed wrong.

## Cause

Methods were compared by name alone, and two declaration checks of 0.4.0 ran at every load.

## Fix

A method counts only with the SDK's parameter types. The two checks run at a deploy and in the test kit.

## Test

`ProjectedStateTest.methodWithOtherParametersIsTheProjectorsOwn` and `refusesAProjectorThatReceivesMigrationsButNoResets`
