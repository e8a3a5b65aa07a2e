# A repair under a used request ID reported success

Found by a model tester of histories.

## How it showed

`undoClose` under the ID of an earlier `undoSignal` answered 200 and left the workflow closed. So did the cancellation of a second timer.

## Cause

A duplicate reset was compared only by `to_position`, and a duplicate cancellation only by its record kind.

## Fix

From feature level 3 the record stores its target and options. For an earlier record, the target is resolved again in the history before it. A cancellation compares the stored task ID.

## Cost

One more read for each cancellation. A record from before level 3 cannot distinguish `exact`, or two targets that resolve to one position.

## Test

`ResetTest.requestIdOfAResetRepeatsOnlyThatReset` and `requestIdOfATaskCancellationRepeatsOnlyThatCancellation`
