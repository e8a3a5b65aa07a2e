# A repeated ramp lost its own converter's fix

Found by a model tester of recent fixes.

## How it showed

A ramp fixed an upcaster and was rolled back. The next release refactored the faulty upcaster, and the fix ramped again. A deploy without the upcaster then took the faulty one.

## Cause

The second ramp inherited the refactoring as a hotfix that it lacked.

## Fix

A ramp inherits a hotfix only if it still has the code that the hotfix replaced. If both have changed it, the one that was deployed last counts.

## Cost

A model tester showed the reverse: a ramp that only refactored the converter now precedes its hotfix, as in 0.2.0. Fingerprints cannot tell a fix from a refactoring, so no rule serves both. The case is `promises/repeated-ramp-drops-hotfix-of-refactored-converter.py`.

## Test

`SchemaCompatibilityTest.repeatedRampKeepsItsOwnChangeOfAConverter`, which failed before the fix.
