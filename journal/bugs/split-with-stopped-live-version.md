# A split makes row reads fail if the live version has stopped at a record

Found by a model tester of projections.

**How it showed.** Version 1 threw on a record, and its fix waited in another partition. 35 s after a split, every row read still got 503. So did reads while a version with another `type` or `forgetsDeletedStreams` waited.

**Cause.** The split recorded the pending build's cursor as reached, and version 1 could not reach it. In the other two cases the halves computed only the new version.

**Fix.** The cursor counts only if the first partition, which switches before all others, has the new version. The halves compute the live version whenever that omits no deleted stream, or both versions forget them.

**Cost.** During a change of version, the old half also starts only once the first partition has answered.

**Rejected, or still open.** After a change of `type`, a half that has deleted streams of the earlier type cannot compute the live version exactly, so reads still fail until the switch. Considered, not built: refusing that split. Only the worker's checkpoint names the live type, so every replica would have to parse it. Refusing for each earlier type of the deployment would block splits for good.

**Test.** `DeletionSplitTest.rowsStayReadableAfterASplitWhileTheNewVersionFailsInAnotherPartition`
