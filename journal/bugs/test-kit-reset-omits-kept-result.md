# The test kit's reset omitted a finished effect

Found by a model tester of the test kit.

## How it showed

A cluster listed an effect whose result had parked its stream as not undone, and the test kit listed nothing. Also, a stub's failed assertion parked its stream.

## Cause

The reset ignored the kept results, and every error of an attempt parked.

## Fix

The reset lists them, and an `AssertionError` only propagates.

## Cost

None.

## Test

Two tests in `TesterParkingTest`, which failed before the fix.
