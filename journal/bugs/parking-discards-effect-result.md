# The effect result that parked a stream was discarded

Found by a model tester of deploys.

## How it showed

The logic threw on the failure event of a declined payment. After the fix the effect ran again, beyond `maxAttempts`, and paid.

## Cause

The result existed only in the attempt that parked the stream.

## Fix

From feature level 3, the task stores the event with its attempts, and the next attempt applies it. The effect runs again only if the handler's fingerprint has changed, because the result may then have been the fault.

## Cost

One more command for each such result.

## What failed

A result above 30 KiB needed [another fix](large-effect-result-is-not-stored.md). An owner that died between the parking and the command lost the result, so feature level 4 stores both in one command. One that dies before that repeats the effect, as at-least-once execution permits.

## Test

`TaskTest.resultThatParksTheStreamIsKeptUntilTheHandlerChanges`
