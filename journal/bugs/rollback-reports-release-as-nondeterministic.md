# After a rollback, background replay called the correct release nondeterministic

Found by a model tester.

## How it showed

An effect of a closed, diverged workflow finished after a rollback, or an operator cancelled a timer of an open one. `release list` then warned of the restored release.

## Cause

The replay took the release of the last record. A record that runs no logic names the serving release, which need not be able to replay the stream.

## Fix

A change ends at its last record that ran logic. `LastStep` finds it, for `Baselines` too.

## Test

`StreamVerifierTest#recordWithoutLogicDoesNotSelectTheRelease`
