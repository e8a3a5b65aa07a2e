# `rollback --to` resumed a release that `--park` had withdrawn

Found by a model tester of the core.

## How it showed

After the fix's finalization, a rollback to a generation without the version gave its running streams to the faulty release.

## Cause

Only the target generation was checked for a suspension.

## Fix

The version parks again if it was parked when it last had the restored release.

## Cost

None.

## Test

`RolloutPlanningTest.rollbackBeforeAVersionDoesNotResumeItsParkedRelease`
