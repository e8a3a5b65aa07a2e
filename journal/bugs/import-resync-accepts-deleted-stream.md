# A resynchronization began although it could not finish

Found by a model tester of imports.

**How it showed.** A stream of an abandoned import was deleted while the source still had its row. `import resync` installed its triggers and its slot, and the importer then stopped with `STREAM_DELETED`, at the first such stream.

**Cause.** Only the copy met the tombstone.

**Fix.** After an abandonment, `import resync` reads the source's keys and asks the partitions for their tombstones. It refuses before it changes anything, counts the rows, and names up to 20 streams.

**Rejected.** Completing the import. Copying the row would bring a deleted stream back. Skipping it would leave an entity that neither system can write, and whose data is only in the source. Each breaks a promise, and only the operator knows whether the row or the deletion is the mistake.

**Cost and limits.** One scan of the keys, or of the change log. A log is refused also if it deletes the row later, because an import stores each change. A node of release 0.4.0 cannot answer; the importer then still stops.

**Test.** `SourceFailoverTest#resynchronizationRefusesTheRowsOfADeletedStreamBeforeItChangesAnything` and `ImportRetentionTest#resynchronizationRefusesTheChangesOfADeletedStream`.
