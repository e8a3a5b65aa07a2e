# A missing update of a small double was verified, and one of a `real` stopped nothing

Found by model testers of imports and markers.

**Symptom.** A log lacked an update between doubles below 0.000001, and the cutover was verified. With a `real`, or a double above 10^12, it went live with the old value.

**Cause.** A double's checksum covered only its millionths, and a `real` had none.

**Fix.** The marker's `floatChecksums` cover every bit. They are a new field, which earlier importers ignore. MySQL cannot cast a double to its bits, so its SQL computes them.

**Cost.** Two more hashes per floating-point value in the importer, and one in the SQL: 300,000 rows of MySQL 8.4 with one double took 1.8 s instead of 1.3 s (one run).
An import that began below feature level 3 lacks these totals, so its doubles leave it not verified until `import resync`.

**Still open.** Arrays, intervals, MySQL's JSON and other types have no checksum; no fix was tried. A snapshot rounds MySQL's `FLOAT` to 6 digits, so it can have no exact one.

**Test.** `FenceMarkerTest#floatingPointColumnIsComparedExactly` and `#roundedChecksumAloneLeavesTheCutoverUnverified`, `PostgresValueTest#markerHasTheBitsOfAFloatingPointColumn`, and
`DebeziumLogTest#floatChecksumAloneVerifiesItsColumn`. That class has new captures, and its tests at level 2 delete the new field from them.
