# A passed ramp supplies a faulty converter

Found by a model tester of ramps.

## How it showed

A deploy without an upcaster stored 50 cents instead of 500.

## Cause

By reading: `SupplierPlanner` ranks every passed ramp first.

## Fix

Not fixed, and no change was tried.

## Cost

None.

## Test

`verification/known-issues/ramps/passed-ramp-revives-faulty-converter.py`, which is expected to fail.
