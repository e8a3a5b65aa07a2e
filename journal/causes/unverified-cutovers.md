# An import trusted a marker, a fence or a position that it had not checked

**Cause.** Markers had no identity, some values had no checksum, and a fence could be missing from a promoted standby.

**Invariant.** [Nothing is cut over unverified](../import-cutover-rules.md), and each exception is named at the start. A marker carries its cutover's ID, and activation waits for every standby.

**Tests.** `ImportSimulationTest`, `CutoverVerificationTest`, `TrialMarkerTest` and `SourceFailoverTest`.

## Related bugs

- [An abandoned import's streams could not be erased](../bugs/abandoned-import-not-erasable.md)
- [Deleting an excluded column's checksum stopped the cutover](../bugs/deleted-checksum-stops-cutover.md)
- [`import abort --abandon` failed if the importer saved its verification](../bugs/import-abandon-races-verification.md)
- [A resynchronization after `ADD COLUMN` reported a false gap](../bugs/import-altered-columns.md)
- [A bare marker leaves the legacy writers stopped](../bugs/import-bare-marker-is-skipped.md)
- [Cancelling a workflow ended an import's quarantine](../bugs/import-cancel-ends-quarantine.md)
- [A case-insensitive key split an entity over two streams](../bugs/import-case-insensitive-key.md)
- [A change log without a generated column was verified](../bugs/import-change-log-generated-column.md)
- [A change log's case-insensitive key split an entity](../bugs/import-change-log-key-spellings.md)
- [A chunk exhausted the importer's heap](../bugs/import-chunk-exhausts-heap.md)
- [A completed import voids the marker of another log (necessary)](../bugs/import-completed-import-voids-marker.md)
- [Nothing closed the fences that a completed import's source had lost](../bugs/import-completed-lost-fences.md)
- [A marker in flight made the buckets live after a rollback](../bugs/import-delayed-marker.md)
- [A missing update of a `DOUBLE(M,D)` did not stop the cutover](../bugs/import-double-without-checksum.md)
- [A failover undid a successful `import rollback`](../bugs/import-failover-undoes-rollback.md)
- [Harmless events were reported as gaps](../bugs/import-false-gaps.md)
- [`abort --abandon` removed another cluster's fence](../bugs/import-foreign-fence.md)
- [An import from PostgreSQL omits generated columns](../bugs/import-generated-columns.md)
- [A missing update of a small double was verified, and one of a `real` stopped nothing](../bugs/import-inexact-float-checksums.md)
- [One log entry published an entity of any size](../bugs/import-large-entity.md)
- [A quarantined first row parked nothing](../bugs/import-late-insert.md)
- [Three more ways to cut over at an old marker](../bugs/import-late-marker.md)
- [A linked change log hid an aborted import](../bugs/import-linked-log-accepts-void-marker.md)
- [No command repeated a lost cleanup if every fence was closed](../bugs/import-lost-cleanup.md)
- [A cutover went live at a marker that arrived after the last abort](../bugs/import-marker-after-last-abort.md)
- [Distinct case-sensitive keys refused a marker](../bugs/import-marker-case-sensitive-keys.md)
- [The marker's SQL released the operator's table lock](../bugs/import-marker-commits-transaction.md)
- [A cutover was verified although values had moved between an entity's rows](../bugs/import-marker-duplicate-row-ids.md)
- [A new import went live at the last marker of an abandoned one](../bugs/import-marker-ends-abandoned-log.md)
- [The marker's SQL failed on PostgreSQL 12](../bugs/import-marker-fails-on-postgres-12.md)
- [A marker named distinct keys as ambiguous](../bugs/import-marker-false-ambiguous-key.md)
- [A marker missed two spellings that reference one row](../bugs/import-marker-foreign-key-spellings.md)
- [A change log's marker missed two spellings of a key in a domain](../bugs/import-marker-key-domain.md)
- [A marker missed equal keys with trailing spaces, in different collations or behind two foreign keys](../bugs/import-marker-key-padding.md)
- [MySQL's marker SQL locked every row](../bugs/import-marker-locks-mysql-rows.md)
- [A new import went live at a marker that another marker followed](../bugs/import-marker-of-abandoned-import.md)
- [An import went live at the marker of another import's aborted cutover](../bugs/import-marker-of-aborted-import.md)
- [A cutover went live at the marker of an aborted one](../bugs/import-marker-of-another-cutover.md)
- [The marker's SQL was quadratic in the mapped tables](../bugs/import-marker-quadratic-lookup.md)
- [The marker's SQL failed in a read-only PostgreSQL database](../bugs/import-marker-read-only-database.md)
- [The marker's SQL failed for table names that the import accepts](../bugs/import-marker-table-names.md)
- [A cutover was verified although large doubles were not compared](../bugs/import-marker-values-out-of-range.md)
- [MySQL's `DOUBLE(M,D)` gave a false gap](../bugs/import-mysql-scaled-double.md)
- [An import stopped after a notice period, or waited silently](../bugs/import-never-finishes.md)
- [A NULL that Debezium logged as a default was verified](../bugs/import-null-replaced-by-default.md)
- [One row of NULLs disabled a table's checksums](../bugs/import-null-row.md)
- [Overlapping transactions stalled a cutover](../bugs/import-overlapping-transactions.md)
- [A resynchronization retracted every past version of a row](../bugs/import-phantom-retraction.md)
- [A quarantine outlived the resynchronization that repaired it](../bugs/import-quarantine-after-resync.md)
- [A quarantined stream that did not replay could not be closed](../bugs/import-quarantine-without-replay.md)
- [An import could be pinned to a retired version](../bugs/import-races-retirement.md)
- [Redelivered lines without a position are stored twice](../bugs/import-redelivery-without-position.md)
- [A resynchronization after a renamed enum value reported a false gap](../bugs/import-renamed-enum-value.md)
- [An unfinished attempt could reopen another cluster's fence](../bugs/import-reopens-foreign-fence.md)
- [`import start` left the fences of a restored dump open](../bugs/import-restored-dump-keeps-fences-open.md)
- [Writes to a restored source were lost, and the import was verified](../bugs/import-restored-source.md)
- [An older importer resumed a newer import](../bugs/import-resumed-by-older-importer.md)
- [The import simulation was not deterministic](../bugs/import-simulation-random-ids.md)
- [A cutover went live at the marker of an earlier one](../bugs/import-stale-marker.md)
- [A cutover during a standby's outage blocked both systems](../bugs/import-standby-outage.md)
- [A cutover starved its own feed](../bugs/import-starved-feed.md)
- [A text value stopped the import of a MySQL change log](../bugs/import-text-with-overflowing-exponent.md)
- [A cutover was `verified` although columns were not compared](../bugs/import-unchecked-columns.md)
- [A cutover was `verified` under an unchecked release](../bugs/import-unchecked-release.md)
- [Three harmful sources passed the preconditions](../bugs/import-unchecked-sources.md)
- [A cutover went live although its marker could not reveal a missing update](../bugs/import-unverifiable-marker.md)
- [A rollback voided a later marker, and a resynchronization revived a void one](../bugs/import-void-markers.md)
- [An importer that reached a standby stopped, and reopened no fence](../bugs/importer-stops-before-promotion.md)
- [A purge kept a deleted row in the status of its abandoned import](../bugs/purge-kept-row-in-import-status.md)
- [A partly refused import rollback did not wait for the standbys](../bugs/refused-import-rollback-skips-standby.md)
- [A cutover hung after a restore, and a divided bucket blocked deletions](../bugs/restore-from-cutover.md)
- [A restore into more partitions lost `ImportCompleted`](../bugs/restore-loses-import-completion.md)
- [A restored cluster kept contacting the source of an import](../bugs/restore-probes-import-source.md)
- [A purge kept a deleted row in the status of a restored import](../bugs/restored-import-kept-deleted-row.md)
- [An unrelated abandoned import voided a later import's first marker](../bugs/unrelated-import-voids-marker.md)
- [`VACUUM FULL` after a harmless change of a column gives a false gap](../bugs/vacuum-full-after-column-change-gives-false-gap.md)
