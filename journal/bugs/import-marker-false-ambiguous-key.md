# A marker named distinct keys as ambiguous

Found by a model tester of imports. It was a regression of the check for ambiguous keys, and was never released.

## How it showed

With the key `[tenant citext, code text]`, the rows `(acme, aB)` and `(acme, Ab)` stopped the importer. MySQL's SQL also equated different values of two `ENUM` columns.

## Cause

PostgreSQL's SQL compared the joined key under the equality of one column. MySQL's `WEIGHT_STRING` of an `ENUM` is its index.

## Fix

Each part of the key is compared under its own equality, and an `ENUM` by its text.

## Cost

None.

## Test

`PostgresValueTest#markerComparesEachKeyColumnUnderItsOwnCollation`. The `ENUM` case was run once on MySQL 8 and MariaDB 10.11.
