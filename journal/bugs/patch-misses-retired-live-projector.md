# A patch did not last for live tables whose release was retired

Found by a model tester of recent fixes.

## How it showed

A JDBC projection was removed, its release was retired, and it returned with a version that could not create its tables. After `release patch` and `finalize`, the live tables got the old library again.

## Cause

The next generation dropped every replacement whose original was not retained.

## Fix

A replacement ends only with the retirement of its original or its copy.

## Cost

None.

## Test

`PatchedProjectorPlannerTest`, which failed before the fix. The tester's script passes.
