# A rollback voided a later marker, and a resynchronization revived a void one

Found by a model tester of connectors.

**Symptom.** In 0.2.0, a marker that had reached only some buckets survived a rollback. After [that fix](import-stale-marker.md), the same case never completed:
the next importer also voided the new marker. After `import resync`, the marker of an aborted cutover started one.

**Cause.** The importer voided the markers up to the log's end at its own start. `resync` cleared the progress, with its void markers.

**Fix.** `abort` and `rollback` record the log's end if they can read it, with a hash of the host name, the file key and the last bytes. The importer uses that end
only if its own file has the same hash, because a copy may lack the old marker. If any marker was void, `resync` voids those that its log holds.

**Cost.** After an aborted cutover and a resynchronization, even a new log's marker must be appended again.

**Test.** `FenceMarkerTest`. `ChangeLogIdentityTest.nameThatMatchesTwoTablesIsRefused` relied on a revived marker, and now appends a new one.
