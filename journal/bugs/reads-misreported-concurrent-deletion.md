# Reads misreported a concurrent deletion

Found by a model tester of the promises.

**Symptom.** A wait for a reply ended early with `PENDING`, although the workflow had replied and was deleted. The result of an archived workflow reported a missing object during its deletion.

**Cause.** `WorkflowClient` turned every failure of a wait into `PENDING`. A deletion removes the objects before it replaces the tombstone.

**Fix.** Only a retryable failure gives `PENDING`. A failed read of an archive is `UNAVAILABLE` while the worker deletes that stream, and `STREAM_DELETED` afterwards. After a crash between the two steps, the object is reported as missing until the deletion is repeated.

**Tests.** `ReplyTest#onlyARetryableFailureOfTheWaitLeavesTheReplyPending`, `ErasureTest#archivedResultReportsNoDamageDuringItsDeletion`.
