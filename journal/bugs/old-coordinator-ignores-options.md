# A coordinator on 0.3.0 ignored `--bind` and `--keep`

Found by a model tester.

## How it showed

During a rolling upgrade, both commands exited with 0 and did what they do without the option.

## Cause

The client refused three of the new options below level 4, from a hand-written list.

## Fix

`RequestLevels` gives each option of a rollout and of `retry-task` its level, and `PinlogClient` checks it for every interface. A test enumerates the fields from their descriptors.

A gRPC caller that sends a reset's `run` or `skip` directly to a node of 0.3.0 reaches no new code, so that stays.

## Cost

One read of the cluster map for each request with such an option.

## Test

`RequestLevelsTest` and `PinlogClientTest.optionThatAnEarlierNodeWouldIgnoreIsSentOnlyAtItsLevel`
