# The scan refused an `EnumMap` in a state that completes

Found by a model tester.

## How it showed

On engine version 2, `return context.completeWorkflow(state)` got such a release refused.

## Cause

The scan took that argument for an event.

## Fix

It is exempt, like a view.

## Test

`DataClassCheckTest#onlyAStateOfTheSecondEngineVersionKeepsTheOrderOfEnums`.
