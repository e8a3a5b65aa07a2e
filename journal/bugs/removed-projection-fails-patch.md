# `release patch` failed after 0.2.0 had removed a projection

Found by a model tester of upgrades.

## How it showed

At feature level 2, a coordinator of 0.2.0 rolled back the deploy of a projection. `release patch` then failed with `NOT_FOUND: Projection totals is not deployed`.

## Cause

Release 0.2.0 copies `projection_changes` as an unknown field, and the command asked for the status of each entry.

## Fix

The command omits the entries of projections that are not deployed.

## Cost

None.

## Test

`SuppliersTest.omitsTheChangeOfARemovedProjection`. The tester's script, with the real 0.2.0, passes.
