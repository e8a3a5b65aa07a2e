# A cutover was verified although large doubles were not compared

Found by a model tester of imports.

## How it showed

A change log lacked the last update of a `double precision` column of epoch milliseconds in 20 of 20 rows. The cutover was verified.

## Cause

The importer and the marker's SQL both omit doubles and times that are out of range, so the checksums matched.

## Fix

The SQL counts those values in `outOfRange`. A column with any leaves the cutover not verified.

## Cost

So does a sentinel such as `infinity` or the epoch, until the operator accepts it. A marker without `outOfRange` is judged as before.

## Test

`FenceMarkerTest#valueThatIsOutOfRangeLeavesTheCutoverUnverified` and `PostgresValueTest#markerCountsTheValuesThatAreOutOfRange`. The MySQL form was run once with such values on MySQL 8 and MariaDB 10.11.
