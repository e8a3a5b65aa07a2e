# One unreadable sector kept a node from starting

Found by a model tester of power failures.

**Symptom.** With EIO in one sector of the log, a manifest or `node`, the node exited at every start. After a power failure, every group waited for it. A scrub could not repair such a manifest.

**Cause.** Only runs and the running log took a read error for corruption. The log's read-ahead also reached sectors that hold no record.

**Fix.** A failed read of an open file is an `UnreadableSectorException`, which is corruption everywhere. The log repeats a failed read without its read-ahead, and skips unreadable sectors after its last record.
An unreadable record is never a torn tail, so an only replica refuses to start instead of dropping it. Its store is not quarantined for a read error either, because the error may be transient.

**Cost.** None without a read error.

**Test.** `SegmentedLogTest.unreadableSectorIsCorruptionUnlessItIsUnused`, `RunStoreDamageTest.unreadableManifestIsCorruption` and `onlyReplicaOpensAfterATransientReadError`.
