# The request ID of a signal's cancellation was applied again

Found by a model tester of quorums.

**How it showed.** One request ID cancelled two signals, and then the workflow.

**Cause.** The sender's record of the refusal had the task's request ID.

**Fix.** From feature level 3 it has the operator's, [as for an effect](cancel-task-request-id-applies-twice.md). That [broke a lookup of backups](backup-omits-cancelled-signal-refusal.md).

**Cost and limits.** The ID stays unused if the request stores no record: the sender is parked, or an attempt or another request has recorded the refusal first. A `TASK_CANCELLED` record would unpark the sender and hide the refusal from its logic, and `CONFLICT` would deny a refusal that holds.

**Test.** `DeliveryTest.requestIdOfASignalsCancellationHasNoOtherUse`.
