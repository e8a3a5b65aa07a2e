# A refusal was answered before anything recorded it

**Cause.** An earlier attempt at the same request could still commit after the caller had been told that it failed. Fences in memory covered only one client and one owner.

**Invariant.** The [first committed outcome](../request-outcomes.md) of a request ID is final. Every other error says that it is not.

**Tests.** `RequestOutcomesTest`, `FinalOutcomeTest` and `DelayedAttemptTest`. The workflow simulator checks one outcome for each ID.

## Related bugs

- [`fail-delivery` reported an applied signal as refused](../bugs/applied-signal-reported-as-refused.md)
- [A backup omitted the refusal of a concurrent `cancel-task`](../bugs/backup-omits-cancelled-signal-refusal.md)
- [`cancel-task` refused its own retry, and an unserved version](../bugs/cancel-task-false-refusals.md)
- [`cancel-task` refused a retry that overlapped its first attempt](../bugs/cancel-task-refuses-overlapping-retry.md)
- [The request ID of an effect's cancellation was applied again](../bugs/cancel-task-request-id-applies-twice.md)
- [A cancelled signal was reported as applied after a reset](../bugs/cancelled-signal-reported-as-applied.md)
- [A delayed attempt still executed after the refusal of its retry](../bugs/delayed-attempt-outlives-refusal.md)
- [The Java client reports a superseded attempt to its caller](../bugs/java-client-reports-superseded-attempt.md)
- [After a pause, the Java client failed a valid signal without a retry](../bugs/pause-supersedes-new-call.md)
- [A purge kept the refusals of feature level 1](../bugs/purge-kept-first-level-refusal.md)
- [A deletion that was finally refused deleted the workflow later](../bugs/refused-deletion-executes-later.md)
- [A delayed attempt was stored after its retry had been rejected](../bugs/rejected-signal-is-stored-later.md)
- [A reopened workflow never got the refusal of its signal](../bugs/reopened-workflow-loses-refusal.md)
- [A repair under a used request ID reported success](../bugs/repair-request-id-reuse.md)
- [A resent signal's effect gets another idempotency key after a restore](../bugs/resent-signal-changes-idempotency-key.md)
- [The request ID of a signal's cancellation was applied again](../bugs/signal-cancellation-ignores-request-id.md)
- [A deleted sender's ID stayed in a refusal that nothing could delete](../bugs/undeletable-refusals.md)
- [An attempt made a withdrawn refusal final](../bugs/withdrawn-refusal-became-final.md)
