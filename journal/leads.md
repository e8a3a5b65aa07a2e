# Leads

These suspicions come from reading, or were seen once. None is confirmed on this build; a confirmed one moves to the [known issues](../docs/known-issues.md).
Leads in code that [bindings](bindings.md), [projection builds](projection-builds.md), [request outcomes](request-outcomes.md) and [named resets](reset.md) replaced were dropped.
The scripts and harnesses that older entries cite under `verification/known-issues` are in commit 01eb8964.

| Area | Lead |
|---|---|
| Clocks | A pause of a virtual machine that also stops its monotonic clock shifts its last majority. Both clocks of a tie may then match, which stops steps |
| Import | Exchanged enum labels, or a column's `GRANT` before `VACUUM FULL`, may give a false gap |
| Import | The marker SQL's key checks have not run on MariaDB |
| Resets | `workflow reset --type` of 100 states of 17 MB once timed out after one workflow, on loaded cores |
| Projections | A JDBC page ends at 8 MiB of statements, but one record's statements, or the pages of many partitions at once, may exhaust the heap of the process that runs the application's effects |
| Resets | Nothing is known to bound the memory of concurrent background resets |
| Workers | Three concurrent readers of a state of over 100 MB once delayed a signal to that stream by 60 s |
| Tests | `HandlerProcessTest#handlerThatIgnoresItsInterruptLosesItsProcess` failed once at a load average of 130. Its timeout of 200 ms probably interrupted both attempts before they began to spin |
| JVM cache | The cache holds machine code for method adapters. One made with AVX-512 loaded on a processor without it, and a command ran; a node was not tried |
| Workers | On one core, handler processes run at niceness 5 and the store at 6, so eight of them that start together may starve the store. A restarted node once had 65% of its core outside its store and worker, and steps took 29 s |
| Subscriptions | A cursor may never catch up if streams expire faster than it reads their archives. By reading, it takes one stream at a time in a partition, and a worker runs two such reads at once, so reading ahead would gain little. Neither rate has been measured. A consumer group holds the deletions instead |
| Import | At feature level 4, a former primary may close the fences that a promoted cluster has reopened |
| Limits | A wait is charged 2 KiB, but held 11 to 15 kB of heap in one measurement |
| Console | It once showed "Healthy" for a standby that could not follow |
| Standby | `cluster init --standby-of` on one node once failed until `--partitions` matched the primary's |
| Deploys | After a library is downgraded with `--bind all=RELEASE`, the next logic version needs `--bind library/...` again, because the logic has stayed on the release with the newer library (`LibraryCheck`). Seen 7 times; it may be intended |
| Takeovers | By reading, the refusal of a changed query result recommends `--accept-change FIELD`, which also accepts that path in stored states. A new unit in a state that is its own view would then be misread without a warning |
| Takeovers | A preparation omits parked streams, so a parked stream's stored state first refuses the next takeover. That refusal advises a rollback, and does not mention `finalize --accept-change` |
| Subscriptions | With 1,500 subscribers at 256 partitions on four cores, 180 got `OVERLOADED` below the admission limit, and deliveries took 37 s after a kill |
| Remote effects | Under kills and pauses, 3 of 1,652 and 14 of 1,169 effects had an attempt that reached no poller. They were not traced |
| Import | A redelivered transaction that was the last of its binlog file, or that only its own END line follows, can stop the import as interleaved |
| Search | The rewind of an index's cursor by a deletion may lower a search's watermark |
| Backups | A backup within 10 s of a killed restore may lack its deferred revocation |
| Deploys | Fixes that 0.4.0 deployed over a deleted JAR, or as a callback's hotfix during a ramp, are probably not recalled |
| Leadership | A starved leader with one cut link once cost 3.9 s. Its successor may have been behind that link |

## Refuted

| Lead | Evidence |
|---|---|
| A consumer group that is created between two partitions' `begin` blocks a restore, and cannot be deleted | By reading: `putGroup` and the restore both start at slot 0, which refuses the later one before anything else changes |
| `projection wait` succeeds for a stream type that the projection does not read | `ProjectionTest#waitReturnsOnlyAfterTheRecordIsApplied`. A JDBC status without a stream type is stale, and confirms nothing |
| An invalid result, a final failure or a `FAILED_BEFORE_TERMINATION` refusal from feature level 4 breaks a return to 0.4.0 | A node with all three returned to 0.4.0 and replayed every history. The invalid result parks its workflow there too, until `--discard-result`. By reading, each uses only commands and fields of level 4 |
| 0.4.0 cannot replay the undo of an import's cancellation | Its engine replayed that history, with a snapshot after each record |
| `retention remove` resets the notice period | `RetentionTest#removedPolicyKeepsItsNoticePeriod` |
| An aborted takeover stores the stream ID of its cursor | `JobPoller` sums no cursor. Its failure did [keep IDs](bugs/purge-misses-unnamed-streams.md) |
| A quarantined change meets a deleted stream | `ImportStateMachineTest#streamIsDeletedOnlyAfterItsImportAndLosesItsQuarantinedChanges` |
| A failed search of an archive skips the other searches | [Archive keys](archive-keys.md) replaced those searches |
| A retry that joins a background reset gets `duplicate: false` | No retry joins another attempt. Each looks its request ID up in the turn that would append |
| After a dump with `--no-comments`, `import start` leaves the fences open without an error | `SourceFailoverTest#schemaWithoutItsCommentIsNotTakenForAnAbsentOne` |
