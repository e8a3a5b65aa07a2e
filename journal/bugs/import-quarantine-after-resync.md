# A quarantine outlived the resynchronization that repaired it

Found by a model tester of imports.

**Symptom.** After a quarantine, `import rollback` and `import resync`, the rows were current, but the streams stayed parked, and
`import cutover` and `import verify` exited with `IMPORT_GAP` for good.

**Cause.** A new generation kept the bucket's quarantined changes, their count and the parking.

**Fix.** From feature level 3, the last retraction of a bucket deletes its quarantined changes and unparks their streams. A live
bucket is not copied again, and keeps its quarantine.

**Cost.** That command reads each quarantined change of its bucket once. Like other changes in a gap, they can no longer be printed.

**Test.** `FenceMarkerTest.resynchronizationEndsAQuarantineFromTheThirdLevel`.
