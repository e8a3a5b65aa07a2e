# A deploy was reported as aborted, but was in effect

Found by a model tester of the core.

## How it showed

A shadow mismatch of an earlier takeover arrived during the handoff of a deploy. The deploy failed, and got every new workflow.

## Cause

A reversal replaced any rollout, but keeps the committed generations after the takeover.

## Fix

A reversal waits for that handoff. Any rollout that still fails after its commit says that it was committed.

## Cost

While a partition without a quorum delays that handoff, the reversal waits too. The shadow guards every step meanwhile.

## Test

`RolloutPlanningTest.reversalWaitsForTheHandoffOfALaterDeploy` and `committedRolloutIsNotReportedAsAborted`
