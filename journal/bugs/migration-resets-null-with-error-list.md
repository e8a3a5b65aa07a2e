# A migration that listed errors reset a null field

Found by a model tester of migrations.

## How it showed

A validation added the value to a list of errors, and null silently became 500.

## Cause

Any `add`, `put` or store counted as keeping the value.

## Fix

Only a store into a field of the same name counts.

## Cost

Conditional copies through a collection or wrapper may need `--drop-field`.

## Test

Two cases of `StateComparisonTest`, which failed before the fix.
