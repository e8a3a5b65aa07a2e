# One application could take a whole shared resource

**Cause.** Threads, permits, queues and memory were granted in order of arrival, with no share for each application.

**Invariant.** Each resource has a [share](../isolation.md) for an application, and [tasks](../task-fairness.md) are admitted in turn.

**Tests.** `LogicIsolationTest`, `TaskFairnessTest`, `RequestBudgetsTest`, `FairBudgetTest`, `RequestAdmissionTest` and `ProjectorPermitsTest`.

## Related bugs

- [A burst of stream type declarations stopped every replica](../bugs/catalog-writes-stop-replicas.md)
- [Idle connections stopped every node](../bugs/connections-exhaust-descriptors.md)
- [Valid requests exhausted the store's heap](../bugs/requests-exhaust-store-heap.md)
- [Waits stopped an idle node](../bugs/waits-stop-idle-node.md)
- [Waiting searches got other applications' requests refused](../bugs/waiting-listings-hold-reservations.md)
- [Polls leased effects that no poller got](../bugs/dropped-response-loses-leases.md)
- [Large reads delayed another application's large signal](../bugs/large-reads-fill-the-queue.md)
- [Queries of a recursive view took gigabytes of native memory](../bugs/large-stacks-exhaust-memory.md)
- [One large state refused a rollback and every takeover](../bugs/large-state-blocks-rollback.md)
- [One application delays another on few cores](../bugs/large-states-pause-other-applications.md)
- [One step with many timers stopped every replica](../bugs/many-timers-stop-replicas.md)
- [An accepted state could not be queried](../bugs/state-exceeds-response.md)
- [Eight stuck upcaster calls stopped all upcast reads of a worker](../bugs/stuck-converters-keep-page-permits.md)
- [Stuck converters took a thread for each partition](../bugs/stuck-converters-take-all-threads.md)
- [Stuck logic restarted all workers at once](../bugs/stuck-logic-restarts-all-workers.md)
- [Stuck projectors stopped every application](../bugs/stuck-projectors-take-all-threads.md)
- [Reads of one stuck record blocked the upcast reads of other applications](../bugs/stuck-record-blocks-other-applications.md)
- [Reads of one stuck record stopped the upcast reads of its stream type](../bugs/stuck-record-takes-all-converter-threads.md)
