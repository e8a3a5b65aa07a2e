# The first write after the finalization waited for the conversion of all handoffs

Found by a model tester of erasure.

**How it showed.** With 65,536 stream handoffs in a partition of an overloaded machine, the write took 1.0 s for keys of 36 characters, and 5.5 to 28 s for keys of 1,000.

**Cause.** `HandoffKeys.convertToThirdLevel` rewrote the whole ring in one transaction.

**Fix.** The entry that raises the level converts 256 handoffs, and stores a cursor that both halves of a split keep. Each deletion command without targets converts 256 more. The retention job sends those, and a purge finishes them.
Meanwhile retries and deletions use both forms of key. In one run with keys of 1,000 characters, the write took 0.3 s.

**Cost.** The ring keeps a deleted stream's ID until the conversion reaches it. A purge, and a deletion that is first refused, wait for the conversion.

**Test.** `StreamDeletionTest.handoffsAreConvertedInBatchesBetweenRetriesAndDeletions`, `IdlePartitionErasureTest.jobOrPurgeConvertsAllHandoffs`.
