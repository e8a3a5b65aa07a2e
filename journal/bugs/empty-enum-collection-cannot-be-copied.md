# An empty `EnumSet` or `EnumMap` of a state could not be copied

Found by a model tester.

## How it showed

`EnumSet.copyOf(state.missing())` worked until the set was empty, and then failed every step.

## Cause

The state held the engine's tree, and the JDK finds the enum of another class only from an element.

## Fix

In engine version 2, both keep their class, which the JSON marks by a second space.

## Test

`SecondEngineVersionTest#emptyEnumCollectionsCanBeCopied`.
