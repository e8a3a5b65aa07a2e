# A clock correction changed the result of a closed workflow

Found by a model tester.

## How it showed

The clock was ten minutes ahead while a faulty release completed a workflow. After its correction, a rollback and two takeovers, the result went from 13 to 555, and the finalization passed.

## Cause

`Baselines` compared the time of the last step with that of a takeover.

## Fix

From feature level 5, a takeover stores its generation, and each later append to that version stores the generation under which it was written. See [results across takeovers](../result-invariants.md#ordering-a-step-and-a-takeover).

## Cost

Four or five bytes in each append to a logic version that has had a takeover. A takeover from below level 5 is ordered by time until no rollback can restore it.

## Test

`RolloutResultTest#resultOfADivergedStreamDoesNotDependOnTheClock`. `ClosedResultModelTest` has a random clock at level 5.
