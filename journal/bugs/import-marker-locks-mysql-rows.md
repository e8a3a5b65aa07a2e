# MySQL's marker SQL locked every row

Found by a model tester of imports. It was a regression of the check for ambiguous keys, and was never released.

## How it showed

While the SQL ran on 500,000 rows with a text key, an `UPDATE` failed after its lock timeout of 2 s.

## Cause

InnoDB runs the subquery of `SET @variable = (SELECT ...)` as a locking read.

## Fix

The SQL uses `SELECT ... INTO`, which reads a snapshot.

## Cost

None.

## Test

None in the suite, which has no MySQL server. Run once on MySQL 8 and MariaDB 10.11, the SQL finished while another transaction had locked every row.
