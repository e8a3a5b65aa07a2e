# A forward change of an enum was refused as a stale branch

Found by a model tester. The cases of a switch and of a static block were found by reading.

## How it showed

Three deploys replaced a constant in two steps: `{CARD, WIRE, CASH}`, `{CARD, WIRE, TRANSFER, CASH}` and `{CARD, TRANSFER, CASH}`. The third was refused, although no source line had returned.

## Cause

The ordinal of `CASH` was 2, 3 and 2 again, and the fingerprint of its assignment included it. So did that of a switch over an enum of the same top-level class, which the compiler emits without a switch map. Likewise, a field's assignment included the calls of a static block before it, so it returned to an earlier value when that block was removed with its own field.

## Fix

A constant's assignment omits the ordinal, since the enum's initializer covers the order. Such a switch is formatted with the constants' names. A call on a field belongs to that field.

## Cost

None. Other statements, such as a loop, still belong to the next assignment, so their removal can need `--bind`.

## Test

`StaleEditTest#refactoringNeedsNoFlag`. Its fixes include swapped constants and a changed case.
