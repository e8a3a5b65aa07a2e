# A takeover got the result of a dry run

Found by a model tester of the core.

## How it showed

A takeover with the request ID of a recent dry run replayed nothing, even with another JAR, and `pinlog replay` failed afterwards.

## Cause

A job ID is made of the request ID, and workers keep finished jobs. A dry run stores no outcome that would reserve the request ID.

## Fix

Each job of a dry run has a unique ID.

## Cost

A dry run starts again after a change of the coordinator.

## Test

`RolloutTest.takeoverDoesNotReuseTheReplayOfADryRunWithItsRequestId`
