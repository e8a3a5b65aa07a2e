# A handler's fix never ran for a stream type that a ramp had added

Found by a model tester of resets, migrations, ramps and the scan.

## How it showed

A ramping JAR added the type `refund`. A second ramping JAR fixed its handler, but the faulty one kept running.

## Cause

The fix of [an earlier bug](ramp-ignores-handler-fix.md) took over only versions above the start version. A new type's first version is its start version.

## Fix

A ramping JAR also takes over the start version of a type that the current release lacks, if its handlers, projectors or libraries differ.

## Cost

That deploy replays the type's streams, even if only another type's handler differs, because types can share a handler.

## Test

`HandlerPlanningTest.handlerFixReachesAStreamTypeThatARampHasAdded` and `rampOfAnotherTypeDoesNotReplaceTheHandlerOfTheCurrentRelease`
