# A handler's fix that was deployed during a ramp never ran

Found by a model tester of effect attempts, handlers and reversals.

## How it showed

`deploy fixed --ramp 50` succeeded, and raised the share of the faulty handler.

## Cause

The version kept its release because its logic was unchanged, and a ramping JAR does not become current.

## Fix

A ramping JAR takes its ramping versions over if its handlers, projectors or libraries differ. That needs no `--takeover`, because the logic is the same.

## Cost

That deploy replays the version's streams, has a shadow, and finalizes an earlier takeover.

## Test

`HandlerPlanningTest.handlerFixReachesARampingVersionWithUnchangedLogic`
