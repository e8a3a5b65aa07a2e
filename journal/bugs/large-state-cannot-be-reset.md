# A large state could not be reset

Found by a model tester of public bug reports of other systems.

## How it showed

A workflow with 18 MB of state passed the dry run of `--to 0`, and failed the reset with `LIMIT_EXCEEDED`.

## Cause

The record always included the previous state, and only the real run validated it.

## Fix

A previous state that does not fit is omitted, like one that cannot be replayed. Both runs check the size, before any signal is refused.

## Cost

A projector's `applyReset` gets no previous state then.

## Test

`ResetTest.previousStateThatExceedsARecordIsOmitted`
