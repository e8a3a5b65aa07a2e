# Writes to a restored source were lost, and the import was verified

Found by a model tester of imports.

**Symptom.** The source was restored to before a partial cutover, and took writes before the resynchronization. 98 of 200
committed updates were in no stream, and the import completed as verified.

**Cause.** A resynchronization does not copy live buckets, and their earlier comparison still counted.

**Fix.** A new generation discards every bucket's comparison. Live buckets are compared again, with all their imported records,
once their fences are closed. A difference stops the import and names the streams. `rollback` and `resync` then recover the
writes, unless a workflow has appended.

**Cost.** The live streams are read once more. The import also stops if the restored source merely lacks changes that the live
streams have, because the rows cannot tell the two cases apart.

**Rejected.** Comparing only if a fence row was found open misses a disabled trigger.

**Why an append prevents the recovery.** The workflow has then decided, and may have run effects, without the legacy write, and the legacy program has written without the workflow's event.
Inserting the write earlier would change the replay of a recorded decision, and appending it would let both systems write one stream. The write stays in the source, and `import verify` names its stream.

**Test.** `PostgresDurabilityTest.writeThatALostFenceAdmittedStopsTheImport`.
