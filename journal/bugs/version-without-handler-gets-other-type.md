# A version without a handler of its own got that of another stream type

Found by a model tester of effect attempts, handlers and reversals.

## How it showed

Version 2 of `claim` omitted its handler. A later release had only `shipment`, with an effect of the same name, and a claim was charged instead of paid.

## Cause

A handler counted as unrelated only in comparison with one in the stream's own release.

## Fix

`HandlerReleases` decides for the worker, the planner and the schema check. Without an own handler, it compares with the first supplier or earlier version that has one for the type. It also uses that release where 0.2.0 planned no supplier.

## Cost

In that case a worker loads the releases of up to 16 earlier versions.

## Test

`HandlerPlanningTest.handlerOfAnotherTypeDoesNotReplaceTheSupplierOfAVersionWithoutHandler` and `typesShareAHandlerThatOnlyOneOfThemDeclares`
