# An empty filter selected every workflow

Found by a model tester of the operator's tools.

## How it showed

`workflow cancel --type T --prefix ""` and `--logic-version ,` selected every workflow of the type.

## Cause

An empty value was the same as an absent option.

## Fix

The commands that change many workflows refuse an empty filter.

## Cost

A script that passes an empty prefix on purpose must omit the option.

## Test

`RolloutTest.migratedHistoriesReplayAndFinalize`
