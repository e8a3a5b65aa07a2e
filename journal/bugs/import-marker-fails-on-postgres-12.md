# The marker's SQL failed on PostgreSQL 12

Found by a model tester of imports. It was a regression of the check for ambiguous keys, and was never released.

## How it showed

For any table, the SQL failed with `type "regcollation" does not exist`.

## Cause

That type exists from PostgreSQL 13.

## Fix

The SQL reads a collation's name from `pg_collation`.

## Cost

None. As in 0.2.0, a `numeric` without a scale needs `trim_scale` of PostgreSQL 13, which the manual now says.

## Test

None in the suite, which has one PostgreSQL version. The SQL was run once on PostgreSQL 12, with an integer key and with a composite `citext` key.
