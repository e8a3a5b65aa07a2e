# A retirement revives a faulty library

Found by a model tester of ramps.

## How it showed

A total was 1070 instead of 107.

## Cause

By reading: `PlanChecker` does not compare the libraries of fallback projectors.

## Fix

Not fixed, and no change was tried.

## Cost

None.

## Test

`verification/known-issues/ramps/retirement-revives-faulty-library.py`, which is expected to fail.
