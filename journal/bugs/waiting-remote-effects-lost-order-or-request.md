# Waiting remote effects lost their order, a cancellation request or a retry

Found by model testers of tasks and of ordering.

| How it showed | Cause | Fix |
|---|---|---|
| After `rollback --park` and a deploy, or a ramp with a local handler, 400 effects were offered in an arbitrary order | They left the queue, and returned at its end in the order of the sweep or of their threads | From feature level 5 the task keeps its queue index until its next lease. The worker that queues it again rewinds its reader |
| A parked workflow's lease got `cancelRequested: false` and `willRetry: true` | A task that cannot run counted as one without a request | The position of the request comes from a replay without a release |
| By reading, `retry-task` or a cancellation request did not end a backoff when many did so at once | The task quota refused the retry, and no scan offers a remote effect before its due time | A refused retry stores the current time as the due time |

**Rejected.** Ordering the queue by the decision's time would put each retry before the cursor. Storing the cancellation position in the head would fix only level 5.

**Cost and limits.** Each returning effect can cause another read of up to 256 entries. A poll during the sweep gets the oldest effect that has returned. The first heartbeat of a parked workflow replays its records.

**Test.** `RemoteEffectWaitTest`.
