# A reversal gave every new stream to a release that had a ramp

Found by a model tester of the core.

## How it showed

A faulty release at 0% was fixed by a takeover, whose ramp then ended. After a shadow mismatch the faulty release got 50 of 50 new workflows.

## Cause

A ramp of any size counted as getting the new streams.

## Fix

Only a version that was the start version before the takeover keeps new streams in such a reversal.

## Cost

The earlier ramp is not restored.

## Test

`RolloutPlanningTest.reversalGivesARampedReleaseNoMoreStreamsThanItHad`
