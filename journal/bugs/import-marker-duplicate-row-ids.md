# A cutover was verified although values had moved between an entity's rows

Found by a model tester of imports.

## How it showed

A change log lacked the transaction that made another row each claim's primary payee. The primary key was `payee_id`. All 40 rows differed, and the cutover was verified.

## Cause

A checksum binds a value only to the stream key and an integer `id`, so it is the same after rows that share them exchange values.

## Fix

The SQL counts such rows in `duplicateRowIds`, and any leave the cutover not verified. Hashing the declared primary key would find the gap, but `source.primaryKeys` is optional and may change during an import, while the stored totals cannot.

## Cost

The cutover still proceeds. A complete log of such a table is not verified either, until the operator accepts it. The SQL sorts the row IDs unless they contain the primary key. A marker without the field is judged as before.

## Test

`FenceMarkerTest#duplicateRowIdsLeaveTheCutoverUnverified` and `PostgresValueTest#markerCountsTheRowsThatItsChecksumsDoNotDistinguish`. The MySQL form was run once on MySQL 9.6 and MariaDB 10.11.
