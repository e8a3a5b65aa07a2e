# A rollback did not restore the result of a diverged workflow

Found by a model tester.

## How it showed

`ClosedResultModelTest`, seed 28,372: a release reproduced a diverged stream, and kept its result. Another took over, added a field, and was finalized. A rollback to the first left the second one's result.

## Cause

The restored release was compared with the last withdrawn one, which had come after it, as if it were taking over from that.

## Fix

From feature level 5, a takeover stores the withdrawn releases of its time. A restored release answers if it keeps the result of those. Otherwise the stream keeps its current result, as any diverged one does.

## Cost

Until the next finalization, a query of such a stream replays it on one more release.

## Test

`ClosedResultModelTest#rollbackRestoresTheResultOfADivergedStreamThatItsTargetReproduced`
