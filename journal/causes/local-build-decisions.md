# Partitions and JDBC runners each decided which build was live

**Cause.** Each derived the live build from its own view of deploys, deletions and outages. Their views differed, so reads mixed builds or lacked records at a lag of 0.

**Invariant.** Only [the coordinator](../projection-builds.md) starts, cancels and switches a build. A read has the exact rows of one build at its watermark, or fails.

**Tests.** `LifecycleTest` enumerates commands and faults on two partitions, and `ProjectionExactnessTest` runs the cases on processes.

## Related bugs

- [A cancelled rebuild reported success](../bugs/cancelled-rebuild-reported-success.md)
- [Streams were deleted before a projection had applied them](../bugs/deletion-overtakes-projection.md)
- [A failover into a rebuild omitted a deleted stream without an error](../bugs/failover-into-rebuild-omitted-deleted-stream.md)
- [A deploy discards the only JDBC rebuild that can finish](../bugs/fix-discards-complete-rebuild.md)
- [A full disk stored a rebuild that it could not finish](../bugs/full-disk-stored-rebuild.md)
- [Idle JDBC projections delayed a rebuild past its timeout](../bugs/idle-projections-delay-a-rebuild.md)
- [A stalled `import start` blocked the legacy tables](../bugs/import-stalled-installation-locks-tables.md)
- [A JDBC projection never applied a backlog of many statements](../bugs/jdbc-page-exceeds-message.md)
- [A JDBC projection merged keys with unpaired surrogates](../bugs/jdbc-projection-merges-unpaired-surrogates.md)
- [A JDBC projection that missed a deletion blamed a restore](../bugs/jdbc-projection-returns-after-notice-period.md)
- [A JDBC reader got a new watermark with an old table](../bugs/jdbc-reader-gets-new-watermark-with-old-table.md)
- [A schema that was renamed and put back lost records](../bugs/jdbc-renamed-schema-loses-records.md)
- [A JDBC projection does not start again for a user that can read a stale catalog](../bugs/jdbc-user-with-stale-catalog.md)
- [A JDBC projection could miss a return to disk snapshots](../bugs/jdbc-window-misses-return-to-snapshots.md)
- [The longest stream ID stopped a projection](../bugs/longest-stream-id-stops-projection.md)
- [Exact rows were reported as possibly incomplete](../bugs/outage-marks-exact-rows-incomplete.md)
- [After `rollback --park`, an event of a later projector was skipped](../bugs/parked-rollback-skips-event-of-later-projector.md)
- [After `rollback --park`, a projection skipped records](../bugs/parked-rollback-skips-events.md)
- [An owner on 0.2.0 replaced kept rows, and no error said so](../bugs/previous-owner-replaces-kept-rows.md)
- [A JDBC projection trusted its memory after its database went back in time](../bugs/projection-database-goes-back-in-time.md)
- [Projection pages were bounded by count, not bytes](../bugs/projection-pages-unbounded-in-bytes.md)
- [A change of type mixed two builds, and a move to PostgreSQL went live empty](../bugs/projection-type-or-storage-change.md)
- [`projection wait` succeeded for an unapplied record during a change of type](../bugs/projection-wait-uses-previous-type.md)
- [A projection rebuild failed while a leadership moved](../bugs/rebuild-failed-during-leadership-transfer.md)
- [A rollback made the withdrawn projector's rows live](../bugs/rebuild-keeps-rows-of-withdrawn-release.md)
- [A rebuild after deletions changed totals silently](../bugs/rebuild-omits-deleted-streams.md)
- [A finished rebuild is repeated after a change of the secret's URL](../bugs/rebuild-repeats-after-change-of-url.md)
- [A finished or withdrawn rebuild was repeated](../bugs/rebuild-repeats-for-other-tables.md)
- [A keyed rebuild stalled while clients appended](../bugs/rebuild-stalls-under-appends.md)
- [A refused build blocked deletions and purges](../bugs/refused-build-blocks-erasure.md)
- [A refused rebuild never ended, and a cancelled one reported success](../bugs/refused-rebuild-never-ends.md)
- [`projection wait` accepted the watermark of other tables during an outage](../bugs/reported-watermark-of-other-tables.md)
- [The summary of a reset was incomplete](../bugs/reset-summary-is-incomplete.md)
- [After a restart, `projection wait` confirmed a record that the tables lacked](../bugs/restart-forgets-refused-schema.md)
- [A refusal stays after the live rows' code returns](../bugs/restored-code-keeps-refused-build.md)
- [A JDBC projection that returned lacked the streams deleted meanwhile](../bugs/returning-tables-omit-deleted-streams.md)
- [A fix under a withdrawn version number kept the faulty rows](../bugs/reused-projection-version-keeps-withdrawn-rows.md)
- [A rollback to keyed rows returned partial totals](../bugs/rollback-across-storage-change.md)
- [A rollback hid that JDBC tables were incomplete](../bugs/rollback-hides-incomplete-tables.md)
- [A rollback in an outage hides incomplete tables](../bugs/rollback-in-outage-hides-incomplete-tables.md)
- [A rollback keeps a faulty projector's rebuilt rows in some partitions](../bugs/rollback-keeps-switched-partitions.md)
- [A hung database hid the watermarks, and slow statements never committed](../bugs/slow-projection-database.md)
- [A split during a refused change of version discarded the live rows](../bugs/split-during-refused-version-change.md)
- [A split lowered a JDBC projection's watermark to 0](../bugs/split-lowers-jdbc-watermark.md)
- [A split dropped a deleted stream from the live version](../bugs/split-omits-deleted-stream-from-live-version.md)
- [A split makes row reads fail if the live version has stopped at a record](../bugs/split-with-stopped-live-version.md)
- [A stale catalog made a JDBC projection apply records twice](../bugs/stale-catalog-applies-records-twice.md)
- [An unlogged table lost its rows without an error](../bugs/unlogged-table-lost-rows.md)
- [`projection wait` confirmed a record that a refused schema lacked](../bugs/wait-confirms-record-of-refused-schema.md)
- [Reads merged withdrawn rows with those of the fix](../bugs/withdrawn-rows-mixed-with-fix.md)
