# A purge kept texts of deleted workflows

Found by model testers of schedules and of the upgrade.

**Symptom.** After a deletion and a purge, a schedule still returned the reason with which its run had rejected the start. A file had the ID of an expired workflow whose deletion had been refused.

**Cause.** A schedule stores its runs' refusals in its own partition. An expiry keeps refused deletions, so that they stay final, and their keys and messages had the stream ID.

**Fix.** A purge replaces the refusals of deleted runs (`ScheduleRedactor`). From feature level 5, an expiry moves refused deletions to hashed keys, without their messages. Deleting them would have let a delayed attempt succeed.

**Cost.** A purge lists every schedule, and inspects each refused run. The hashed entries are permanent, like tombstones.

**Tests.** `ErasureTest#purgeErasesTheRejectionsOfDeletedRunsFromTheirSchedule`, `StreamDeletionTest#expiryLeavesNoStreamIdInARefusedDeletion`.
