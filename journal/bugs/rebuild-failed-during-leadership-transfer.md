# A projection rebuild failed while a leadership moved

Found by a model tester of operations. It was a regression of 683f593b, and was never released.

**How it showed.** During `cluster drain`, `startRebuild` failed with the final error `STALE_EPOCH`, in three of three runs.

**Cause.** Only the commit of rows turned a former owner's refusal into `UNAVAILABLE`. The registration of the name did not.

**Fix.** `ProjectionTables` does that for every write.

**Test.** `ProjectionTablesTest`.
