# A withdrawn converter preceded its paused fix

Found by a model tester of recent fixes.

## How it showed

A faulty upcaster was rolled back. Its fix's ramp was paused and then replaced, and signals got the faulty result again.

## Cause

[A fix for replaced ramps](replaced-ramp-loses-converter-fix.md) kept the rank of the withdrawn release, which still supplied another converter, but not that of the paused ramp.

## Fix

Beside a paused ramp, no release above the start version keeps its rank.

## Cost

None.

## Test

`SchemaCompatibilityTest.withdrawnSupplierDoesNotPrecedeAReplacedPausedRamp`, which failed before the fix.
