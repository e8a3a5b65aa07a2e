# A step waited 8 s after a plain rollback

Found by a model tester.

## How it showed

The steps of a workflow with 20,000 elements took 9 ms each, and the previous release's snapshot was 2,000 of them behind.

## Cause

That release followed a stream by the number of its records, whatever they cost.

## Fix

It also follows after every 0.5 s of execution time, and then always stores a snapshot. The sum is lost when a state is loaded, so the first interval is estimated from the step's duration and position. The stream is queued after its append has committed; before, the replay could miss the slow step itself. The slowest step of the reproduction went from 7.8 s to 0.2 s.

## Cost

One snapshot of the previous release for each 0.5 s of a stream's steps. That replay is throttled, so it can still fall behind on a saturated node.

## Test

`RolloutResultTest#previousReleaseFollowsAStreamWhoseStepsAreSlow`
