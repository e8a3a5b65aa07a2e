# Aborting a retirement undid a deploy

Found by a model tester of the operator's tools.

## How it showed

A refusal recommended `pinlog rollback` to abort a retirement. It also undid the last deploy.

## Cause

A rollback only aborted deploys and patches, but the advice was given for every rollout.

## Fix

One predicate decides both, and includes retirements.

## Cost

None.

## Test

`RolloutPlanningTest.rollbackDuringARetirementOnlyAbortsIt`
