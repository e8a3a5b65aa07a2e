# The scan accepted a `return` in `finally`

Found by a model tester of replay, by reading.

## How it showed

`try { ... } finally { return state; }` passed the scan. It discards a stack overflow or an exhausted heap, which a replay need not repeat.

## Cause

The rule against recovering from an `Error` looked only at handlers with a type. The handler of a `finally` block has none.

## Fix

A handler without a type counts too, if a path without exceptions leads from it to a return.

## Cost

A new JAR with such a block is refused. One that already serves gets a warning.

## Test

`DeterminismScanTest.refusesNondeterministicCode`, and two ordinary `finally` blocks among its accepted code.
