# A takeover could not fix a rejected timer or an oversized event

Found by a model tester of the core.

## How it showed

The workflow resumed, the shadow failed again, and the takeover was reverted each time.

## Cause

Only an exception counted as the shadow's own failure.

## Fix

So do a size limit, and the rejection of an input other than a signal. The step waits for finalization.

## Cost

None.

## Test

`ShadowTest.timerThatOnlyTheNewReleaseCanExecuteWaitsForFinalize`
