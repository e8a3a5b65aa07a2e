# A rolled-back bucket refused signals from a cached state

Found by a model tester of imports.

**Symptom.** After a query of a live entity and `import rollback`, a signal got a final `REJECTED` from the state before later legacy writes, instead of `NOT_CUT_OVER`. Signals from other workflows were lost that way.

**Cause.** A worker confirms a refusal by the stream's epoch and position, and a rollback changed neither.

**Fix.** From feature level 5, a rollback raises the bucket's epoch, as its activation does. At every level, the lookups that confirm a cached state report no ownership while an import owns the stream.

**Cost.** None.

**Tests.** `ImportedStreamTest#cachedStateDecidesNothingAfterARollback`, `ImportContextTest#rollbackRaisesTheEpochFromTheFifthLevel`.
