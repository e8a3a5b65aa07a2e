# An idle partition deleted and purged at level 2 after the finalization

Found by a model tester of erasure.

**How it showed.** At level 3, a purge kept the handoff of a stream that 0.2.0 had deleted, and the deletion of a receiver with only refusals got `NOT_FOUND`.

**Cause.** A partition's stored feature level rises only with its next command, and neither a purge nor a refused deletion sent one.

**Fix.** Both send an empty deletion if the stored level is below 3. A purge waits until it has risen.

**Cost and limits.** One more query for each partition of a purge, and two for a refused deletion.

**Test.** `IdlePartitionErasureTest`.
