# MySQL's `DOUBLE(M,D)` gave a false gap

Found by a model tester of imports.

## How it showed

A `DOUBLE(10,2)` of 1.36 stopped a complete log with `IMPORT_GAP` at the row's first update, and at every marker.

## Cause

The server rounds the fraction and adds the floor, so it stores 1.3599999999999999. A snapshot has the query's 1.36, while the binlog and the marker's SQL have the stored value.

## Fix

From feature level 3, a fingerprint replaces a double with its rounding to 15 digits if the server would store that rounding as exactly this double. Rounding every double would hide real differences. That leaves the false gap at the marker, and at an update of more than 15 digits, decimal places included. A model tester showed that an operator who accepts the column also accepts a real gap in it. Omitting the column's checksum was tried, and undone because it [hid missing updates](import-double-without-checksum.md).

## Cost

Fingerprints are stored, so an import that began below level 3 needs `import resync` at level 3.

## Test

`FenceMarkerTest#beforeImageMayHaveTheStoredValueOfAScaledDouble`. The cases `markers/mysql-scaled-double-gives-false-gap.py` and `catalogs/scaled-double-gives-false-gap.py` show what remains.
