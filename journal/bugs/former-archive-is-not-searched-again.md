# A former archive that was down during a deletion was not searched again

Found by a model tester of recent fixes.

## How it showed

An upload timed out, and the policy got another archive. `workflow delete` succeeded, and the first archive then stored the upload and kept it.

## Cause

The searches were scheduled only after a successful first one.

## Fix

They are scheduled whatever its outcome.

## Cost

An archive that no longer exists logs a warning for each search.

## Test

`ErasureTest.uploadThatIsStoredAfterTheDeletionIsRemovedOnlyFromThisClustersLocation`, whose case with an unavailable archive failed before the fix.
