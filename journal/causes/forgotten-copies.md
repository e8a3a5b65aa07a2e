# A deletion missed a copy of the stream

**Cause.** Every feature that stored a stream ID or uploaded a history needed its own erasure, and an upload could land after the deletion.

**Invariant.** Each table [declares](../task-kinds.md) what a split, a backup and a deletion do to it. An archived stream is [encrypted](../archive-keys.md), and its deletion destroys the key.

**Tests.** `TableTest`, `ErasureTest`, `PurgeTest` and `ArchiveTest`.

## Related bugs

- [`retention set` recreated the marker of an unmounted archive](../bugs/archive-marker-recreated.md)
- [A workflow was deleted although its archive could not replay it](../bugs/archive-that-does-not-replay.md)
- [A power failure lost an archive's JAR](../bugs/archived-release-not-synced.md)
- [A deleted stream's ID stayed in its handoffs](../bugs/deleted-id-in-handoffs.md)
- [A worker served the kept state of a deleted workflow](../bugs/deleted-state-served-in-parts.md)
- [A deletion overtakes a subscriber](../bugs/deletion-overtakes-subscriber.md)
- [Deletions scanned every pending signal of the cluster](../bugs/deletion-scans-all-pending-signals.md)
- [A pending build blocked deletions of a type that no build read](../bugs/deletion-waits-for-unrelated-build.md)
- [A deletion waited for an unrelated partition](../bugs/deletion-waits-for-unrelated-partition.md)
- [A signal that was applied at feature level 1 was also refunded](../bugs/first-level-signal-refused-after-deletion.md)
- [A former archive that was down during a deletion was not searched again](../bugs/former-archive-is-not-searched-again.md)
- [A former S3 archive prevented setting a directory archive](../bugs/former-s3-archive-needed-variables.md)
- [`DELETE` with `{"dryRun": true}` deleted](../bugs/http-delete-ignores-body.md)
- [An idle partition deleted and purged at level 2 after the finalization](../bugs/idle-partition-erased-at-second-level.md)
- [An increment continued a history with another deletion](../bugs/increment-of-another-deletion.md)
- [An upload was stored after its stream's deletion](../bugs/late-upload-survives-deletion.md)
- [Memory seemed to keep rising under expiry](../bugs/memory-under-expiry.md)
- [A purge by a client of 0.2.0 skipped the preparation](../bugs/previous-client-skips-purge-preparation.md)
- [A purge hung on a flipped bit or a nearly full disk](../bugs/purge-hung.md)
- [A purge hung on a full disk after the removal of a projection](../bugs/purge-hung-on-full-disk.md)
- [A purge kept payloads in rollout reports and in a removed projection's rows](../bugs/purge-kept-reports-and-removed-rows.md)
- [A purge kept the report of a reversal during a handoff](../bugs/purge-kept-reversal-during-handoff.md)
- [A purge missed the runs of a failed copy](../bugs/purge-missed-orphan-run.md)
- [A refused expiry erased a quarantined change](../bugs/refused-expiry-erased-quarantine.md)
- [A restored cluster's deletion left the original's archived copy](../bugs/restored-cluster-misses-later-archive.md)
- [`retry-task` on a deleted workflow got `NOT_FOUND`](../bugs/retry-task-ignores-deletion.md)
- [A rollout stored a report of a deleted stream after a purge](../bugs/rollout-outlasts-purge.md)
- [A deletion left versions in an S3 archive](../bugs/s3-deletion-stops-at-delete-markers.md)
- [A stalled upload stopped all expiry in a partition](../bugs/stalled-upload-stopped-expiry.md)
- [An archived copy outlived its deletion](../bugs/upload-outlived-deletion.md)
