# A retirement revives a faulty library

Found by a model tester of ramps.

## How it showed

A total was 1070 instead of 107.

## Cause

`PlanChecker` did not compare the libraries of fallback projectors.

## Fix

A retirement also compares the `library_fingerprint` of the two releases.

## Cost

Any difference in a nested library counts, even a rebuilt or unused one. That supplier retires after a deploy that has the projector.

## Test

`SchemaCompatibilityTest.retirementComparesTheLibrariesOfFallbackProjectors`
