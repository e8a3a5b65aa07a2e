# Deleting an excluded column's checksum stopped the cutover

Found by a model tester of projection rebuilds, clients and connectors, by reading.

**How it showed.** A program deleted the checksum of an excluded column from a marker, as 0.2.0 documents. That release cut over. This one stopped with "the fence marker cannot prove that no change is missing", while the legacy writers waited.

**Cause.** The column stayed in the marker's new `values`, so it looked like one whose type has no checksum.

**Fix.** The marker's SQL lists the checksums that it computed in `checksumNames`. The importer exempts a column that is listed there, but absent from `checksums`.

**Cost.** One more name per column in a marker.

**Rejected.** Exempting every column that the log lacks would accept a log that has lost the only value of an array column.

**Test.** `PostgresValueTest.deletingAChecksumExemptsAnExcludedOrMaskedColumn` and `columnWhoseTypeHasNoChecksumIsNotExempt`. The SQL also ran on MySQL 8.4 and MariaDB 10.11.
