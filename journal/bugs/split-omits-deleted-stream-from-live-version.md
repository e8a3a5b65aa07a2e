# A split dropped a deleted stream from the live version

Found by a model tester of projections.

**How it showed.** A total of 20 became 19 while a version with `forgetsDeletedStreams` failed in another partition.

**Cause.** [The halves recomputed the live version](split-with-stopped-live-version.md) on the strength of the new version's declaration.

**Fix.** Both versions must declare it.

**Cost and limits.** Otherwise reads fail until every partition has the new version.

**Test.** `DeletionSplitTest.splitDoesNotRecomputeALiveVersionThatWouldOmitADeletedStream`
