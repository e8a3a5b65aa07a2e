# A migration that copies only valid values is refused

Found by a model tester of migrations.

## How it showed

`if (isValid(old.currency)) return old;` was refused as a drop for streams with a null currency.

## Cause

By reading: `FieldUsageAnalysis` finds no path that keeps the value.

## Fix

Not fixed. [A wider exemption](migration-resets-null-with-error-list.md) allowed silent resets.

## Cost

None.

## Test

`verification/known-issues/migrations/migration-refuses-conditional-copy.py`, which is expected to fail.
