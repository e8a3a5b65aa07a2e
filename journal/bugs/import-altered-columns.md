# A resynchronization after `ADD COLUMN` reported a false gap

Found by a model tester of projections and imports.

## How it showed

With 16 live buckets, every importer stopped with `IMPORT_GAP` after `ADD COLUMN` and `import resync`. Release 0.2.0 completed.

## Cause

The fix for a restored source compares live buckets again, but their streams keep the columns with which they were copied.

## Fix

A resynchronization records the buckets that are live, and the columns that were added, dropped, renamed or retyped. The verification and `import verify` compare those buckets without those columns. After a rollback, such a bucket stops the import until it is copied again.

## Cost

A write that bypassed the fence and changed only such a column goes unnoticed. DDL that rewrites values without changing a column's name or type, such as renaming an enum value, still stops the import, because the rows do differ.

No comparison can exempt `ALTER COLUMN ... USING` with the same type. PostgreSQL keeps no record of the expression, so a rewrite that changes a value leaves the same rows and catalog
as one that keeps it after a write that bypassed the fence. Exempting a whole column [hid such writes](import-renamed-enum-value.md).

## Test

`CutoverVerificationTest#liveBucketsAreComparedWithoutTheColumnsThatDdlChanged` and `#rolledBackBucketWithOutdatedColumnsIsCopiedAgain`.
