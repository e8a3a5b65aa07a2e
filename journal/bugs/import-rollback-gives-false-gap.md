# A rollback during a comparison gave a false gap

Found by a model tester of imports, and by seed 241 of the import's simulation.

**Symptom.** After `import resync` with live buckets, a rollback during their comparison stopped the importer with `IMPORT_GAP`. Nothing was lost.

**Cause.** A live bucket's checksum includes all of its records. After the rollback, legacy writes added records that the source's scan lacked.

**Fix.** On a mismatch in a live bucket, the importer reads its phase again. If it was rolled back, a new session compares it by the scan's snapshots.

**Cost.** None.

**Test.** `ImportSimulationTest#rollbackDuringTheComparisonOfALiveBucketIsNoGap`.
