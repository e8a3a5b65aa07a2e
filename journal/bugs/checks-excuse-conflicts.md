# The audit and the transfer model excused any `CONFLICT`

Found by a model that reviewed changed tests.

## How it showed

A false conflict of a reset or a finalization could not fail a run. After a failed rollout, the audit reported failures of later checks that assumed its success.

## Cause

The checks compared only the error code, and the audit recorded a failed rollout without ending its script.

## Fix

A conflict must name a documented cause: a takeover in the audit, one of the reset planner's refusals or a running rollout in the model. A failed rollout ends its script, and fails the audit once.

## Cost

None in the product.

## Test

`TransferSimulationTest` and `scripts/audit` run the stricter checks.
