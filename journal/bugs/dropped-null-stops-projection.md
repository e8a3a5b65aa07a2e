# A dropped null stops a correct projection

Found by a model tester of projections.

## How it showed

Splitting 100 into 50 and 50 stopped a projection if the dropped amounts were 5 and null.

## Cause

By reading: `Downcast` accepts a range of counts as a match.

## Fix

Not fixed, and no change was tried.

## Cost

None.

## Test

`verification/known-issues/standbys/dropped-null-stops-projection.py`, which is expected to fail.
