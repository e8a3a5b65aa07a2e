# An effect ran on the handler of another stream type

Found by a model tester of deploys, deliveries and resets.

## How it showed

A release omitted the type `claim`, and added `shipment` with an effect of the same name. A claim was charged instead of paid.

## Cause

Handlers were matched by name alone.

## Fix

The worker, the planner and the schema check skip a handler that is declared for another type than the stream's and its original handler's, unless its release uses it for the stream's type.

## Cost

None known.

## Test

`TaskTest.handlerOfAnotherStreamTypeDoesNotReplaceOneWithItsName`
