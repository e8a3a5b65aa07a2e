# An effect ran again although its result should have been kept

Found by a model tester of effect attempts, handlers and reversals.

## How it showed

A declined payment ran again and paid, if the logic's fix added an event, or if a deploy committed during the attempt. A test showed the same for an outcome without an event.

## Cause

The handler's fingerprint covered the `permits` list of its result's interface. Only an event that parked the stream was kept, and a step that a rollout has overtaken is refused without parking.

## Fix

From feature level 3, every refused outcome is kept. It is compared by a fingerprint without `permits` lists. The fingerprints of manifests are unchanged, because earlier releases have stored them.

## Cost

A plan still reports a handler as changed when its result's interface gains an event.

## Test

`TaskTest.keptResultSurvivesAFixThatAddsAnEventToItsSealedInterface`, `resultIsKeptIfADeployOvertakesItsAttempt` and `outcomeWithoutAnEventIsKeptWhileItsStreamIsParked`
