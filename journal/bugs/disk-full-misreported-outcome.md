# `DISK_FULL` misreported the outcome

Found by model testers of replicas and of operations.

**Symptom.** A remote effect's `complete`, a `cancel-task` and a `fail-delivery` got `DISK_FULL`, and took effect. The retry of a stored append or signal got it too. An index build used the whole reserve.

**Cause.** Those three operations commit their decision first, and returned the refusal of the record that follows. `FullDiskPolicy` listed what to refuse, lacked the commands of release 0.4.0, and preceded deduplication.

**Fix.** The policy lists what may use the reserve, and refuses the rest. A decided operation succeeds, and its record follows later. `FullDiskAdmission` looks up the request IDs of a refused command, and passes it on if one is decided, because the state machine then stores nothing.

**Cost.** On a full disk, a refusal needs a read, and a retry a log entry. A new schedule is refused, and indexes lag.

**Tests.** `FullDiskOutcomeTest`, `FullDiskRetryTest`, `OperationRulesTest`.
