# A reset dropped a timer that a discarded step had replaced

Found by a model tester of public bug reports of other systems.

## How it showed

The replacement was cancelled, or completed the workflow. After the reset, the original timer was missing.

## Cause

The planner matched the outcome of a timer by its name.

## Fix

An outcome drops the restored timer only if it ended the same decision. A fired replacement still stands for a restored timer that was due too, whose event is then applied, so that their effects are paired.

## Cost

None.

## Test

`ResetTest.cancellationOfADiscardedTimerKeepsTheTimerThatItReplaced`
