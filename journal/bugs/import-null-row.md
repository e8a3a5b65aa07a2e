# One row of NULLs disabled a table's checksums

Found by a model tester of imports.

**Symptom.** After one update of a row whose other columns were all NULL, a missing change of another row passed the cutover.

**Cause.** Such a before-image looks like a partial one, and a single partial image exempted its table from the comparison.

**Fix.** Only the configuration exempts a table: `source.checkBeforeImages: false`, or an entry in `source.primaryKeys`. The rule
is applied at the marker, so the stored totals are unchanged.

**Cost.** A log with undeclared key-only deletes now stops at a checksum marker, and the message names the setting.

**Rejected.** Checking the fingerprint of every key-only image would stop such a log at its first delete.

**Test.** `FenceMarkerTest.rowWithOnlyNullsLeavesTheChecksumsEnabled`.
