# The test kit allowed what a cluster refuses

Found by a model tester.

## How it showed

The kit reset, migrated and cancelled workflows whose projector had not declared its use of the state, refused a second cancellation with another code, accepted a changed event shape, and had no way to show a parked workflow.

## Cause

Those checks were in the worker, which the kit does not use.

## Fix

They are in the engine (`StateChanges`, `SchemaRegistry`), and both call them. `isParked` is new, because `StreamStatus` has no parked value in the Java client either.
The checks of sent signals need the JAR's bytecode, and remain those of `deploy --dry-run`.

## Cost

A user's test that relied on such a reset now fails, as its cluster would.

## Test

`TesterRefusalsTest`.
