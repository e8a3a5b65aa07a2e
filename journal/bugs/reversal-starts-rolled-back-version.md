# A reversal started streams on a version that was rolled back

Found by a model tester of the core.

## How it showed

New workflows started on withdrawn version 3, and were paid twice.

## Cause

[An earlier fix](reversal-resumes-withdrawn-release.md) took the start version of any earlier generation, even one that a rollback had undone.

## Fix

It follows the chain of parent generations.

## Cost

None.

## Test

`RolloutPlanningTest.reversalStartsNoStreamOnARolledBackVersion`
