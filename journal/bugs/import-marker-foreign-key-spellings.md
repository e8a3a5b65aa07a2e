# A marker missed two spellings that reference one row

Found by a model tester of imports.

## How it showed

The stream key referenced an unmapped table's column with a nondeterministic collation. `abc` and `ABC` went live as two workflows, and the cutover was verified.

## Cause

The [marker's key check](import-change-log-key-spellings.md) read only the collation of the key's own column.

## Fix

It also reads that of the column that a foreign key references, as the PostgreSQL connector does.

## Cost

Such keys are now sorted while the writers are stopped.

## Test

`PostgresValueTest#markerComparesAKeyUnderTheCollationOfTheColumnThatItReferences`.
