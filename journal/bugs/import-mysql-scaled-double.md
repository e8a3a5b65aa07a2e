# MySQL's `DOUBLE(M,D)` gave a false gap

Found by a model tester of imports.

## How it showed

A `DOUBLE(10,2)` of 1.36 stopped a complete log with `IMPORT_GAP` at the row's first update, and at every marker.

## Cause

The server rounds the fraction and adds the floor, so it stores 1.3599999999999999. A snapshot has the query's 1.36, while the binlog and the marker's SQL have the stored value.

## Fix

From feature level 3, a fingerprint replaces a double with its rounding to 15 digits if the server would store that rounding as exactly this double. Rounding every double would hide real differences. That left the false gap at the marker, and at an update of more than 15 digits, decimal places included. A model tester showed that an operator who accepts the column also accepts a real gap in it. Omitting the column's checksum was tried, and undone because it [hid missing updates](import-double-without-checksum.md).

Now a fingerprint first replaces a queried value with the stored one, at any number of digits, and the marker has an [exact checksum](import-inexact-float-checksums.md) in which both are equal. Through Debezium, 3,000 random rows with 16 scales from 0 to 22 passed on MySQL 8.4, MySQL 9.6 and MariaDB 10.11, although 2,467 values differed between the snapshot and the binlog. A run with the scales 23, 25 and 30 still gave a false gap: there 10^D is inexact, so the stored value depends on D, which a row's event does not show.

For those scales, two designs were tried:

| Design | Outcome |
|---|---|
| A normal form that replaces a value with its printed form, for any D from 23 to 30 at which the server could have stored it | Failed in a model of the server's arithmetic. Of 20,000 random values, 4 kept a false gap, and 4,635 got the form of the next double. It would also change stored fingerprints |
| A change lists the fingerprints that a snapshot could have for its before-image | Chosen, from feature level 5. The bucket tries them only if it would otherwise report a gap, and stored fingerprints stay the same |

An alternative exists only for a positive value below 10^-6, and differs from it by at most two units in the last place. A missing update that changes nothing else therefore passes this check. A change has at most 63 alternatives, so a row with more than six such values can still give a false gap. Each costs one fingerprint and 8 bytes. The column still has no checksum in a marker, so the trial marker asks for `verification.excludeColumns` or `cutover.allowUnverified`.

## Cost

Fingerprints are stored, so an import that began below level 3 needs `import resync` at level 3. The SQL took 3.5 s instead of 1.4 s for 300,000 rows with one such column (one run).

## Test

`FenceMarkerTest#beforeImageMayHaveTheStoredValueOfAScaledDouble` and `#floatingPointColumnIsComparedExactly`. For scales above 22, `#beforeImageMayHaveTheStoredValueOfAScaleAbove22` and `BinlogValuesTest`.

Resolved by [the rules of a cutover](../import-cutover-rules.md).
