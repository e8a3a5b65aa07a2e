# Rows through state changes, splits, archives and backups

In 0.3.0, rows were wrong at a lag of 0 after a migration, a cancellation or a restore, and one deletion stopped every split and rebuild.
The figures below are from four cores of a machine whose other cores were saturated (load average 40 to 100), so runs differ by up to a fifth.

## Migrations and cancellations

A projector got resets but not the migrations that they undo, so the documented pattern turned a total of 1,500 into 2,000.

| Option | Result |
|---|---|
| Refuse every release that has `applyReset` without two new methods | No JAR of 0.3.0 with that method deploys, and deployed ones stay wrong |
| One `applyStateChange` for all three | Simpler for new code, but no help for deployed projectors |
| **`applyMigration` calls `applyReset` by default. A cancellation is refused until `applyCancellation` exists** | Chosen. A migration replaces a state as a reset does, and that method already had to read every version's shape. A cancellation changes no state, so nothing stands in for it |

- `applyCancellation` takes no new SDK type. A JAR can therefore declare it under 0.3.0, before the upgrade; the audit's workload needs that.
- Both records store the previous state. Older ones get it by replay, which fails once their release is gone. A projector then gets an empty state.
- The first version only refused later cancellations. A model tester showed 1,560 instead of 1,030 after an upgrade: the rows had missed a record under 0.3.0, and then got its undo. Each such build now searches its streams once, and fails reads if the projector uses a row for a missed record.
  At first it began at level 4, and reads were served meanwhile. Failing them for its duration would stop every projection at each upgrade, so it now runs at level 3, `finalize-upgrade` waits for it, and only an unfinished one fails reads.
  It also reads the archives. A deletion without an archive leaves nothing to search, and failing those rows for good would leave no way to compute them again.
- A projector without `applyReset` first counted as a fold of events. That was a guess: nothing in its code tells whether it mirrors state through those events. It now declares `ignoresStateChanges`, or the three operations are refused.
  Refusing its deploy would stop every JAR of 0.3.0, most of which never meet such a record. A build that passes one anyway is marked incomplete instead of stopped, because a stopped build blocks deletions, and the declaration then repairs it without a rebuild.
  The declaration is not in the manifest, whose bytes must equal those that 0.3.0 computes.

## Splits

| Option | Result |
|---|---|
| The lower half keeps the rows | Exact only for a projector that never calls `findRow`, `putRow` or `deleteRow`, in any release |
| A base with the deleted streams' part, which one half inherits | Not built. Each deletion would project its history again. A request that erases an expired stream arrives in the other half, so the base needs slots anyway. Both halves still recompute |
| **A fragment of each row for every four slots, ordered by key, and a checkpoint that both halves keep** | Chosen. A split reads no record, pending builds survive it, and a restore can use more partitions |

The cost is in keys that many streams share. With 8,000 streams that each write the same 100 keys, on 8 partitions of one node:

| Three runs each | 0.3.0 | Fragments |
|---|---|---|
| Rebuild of 800,000 records | 10.5, 6.3, 5.7 s | 12.2, 8.9, 13.4 s |
| Read of one key over HTTP, median | 18, 15, 10 ms | 26, 19, 25 ms |
| Listing of the 100 keys, median | 33, 20, 16 ms | 686, 361, 585 ms |

A build shared the cores during the last run with fragments. A key of one stream has one fragment, as before.

`ListingCache` keeps the fragments of a page that is listed repeatedly, and the merged value of each block of 64 slots. The runner's commits update them, and a read uses them only while their checkpoint is the stored one.
A cache of merged rows alone would miss on every hot key, and adding the deltas of `mergeRow` to it would not cover `putRow`. A page is cached from its second listing, so that an export does not fill the cache once for each page.

| Three alternating runs with the Java client, ms | First listing | Second | Third | Median of the next five | Median of eight, after 500 signals each |
|---|---|---|---|---|---|
| Without the cache | 331, 712, 1,164 | 203, 353, 545 | 187, 313, 519 | 199, 296, 531 | 209, 276, 655 |
| With it | 506, 616, 862 | 538, 911, 824 | 139, 385, 276 | 30, 84, 61 | 31, 62, 65 |

The second listing fills the cache, and the third merges its blocks.

Rows of 0.3.0 do not record their streams, and `mergeRows` has no inverse, so they stay undivided until a rebuild. An automatic one at the upgrade was dropped: with changed code or `forgetsDeletedStreams` it changes answers unasked.
No job can divide them after an unarchived deletion either: they hold that stream's part, its records are gone, and a projector that calls `findRow` needs the other parts by slot.

## Archives

A new build lists the partition's tombstones, not the archive's objects: those include reopened streams, and streams that only the original of a restored cluster has deleted.
It takes the index of the last deletion when it begins, and skips the notices up to it. A later deletion that overtakes the build marks it incomplete. Filling that gap from the archive was not built, because deletions wait for builds, and another rebuild is exact.

A tombstone has no stream type, so each type records from level 4 whether it has an unarchived deletion. For earlier deletions, any unarchived tombstone counts.
Builds with `forgetsDeletedStreams` read archives too. Otherwise one erasure on request would cost a fix every archived total.

## Backups

Rows change while they are paged, and a replay cannot repair a fuzzy copy, because `findRow` needs past values.
A pinned view of the store would keep deleted data on disk if the command died. So each page comes with the checkpoint, a copy counts only if all are equal, and the worker pauses the projection under a lease.
The rows were copied before the cut was chosen, so no cursor passed it. [Layers](backup.md) replaced all this: they hold the rows at the cut, and pause nothing.

## Prepared statements

0.3.0 planned each statement again, because a kept one [rounded values](bugs/stale-prepared-statement-rounds-values.md) after `ALTER COLUMN ... TYPE`. A check before the page races with that statement.
A check after it does not, because the transaction then holds a lock on each table that it used. If one has changed, the page is rolled back and repeated unprepared.

Rebuilds of 200,000 records, alternating. Each cell has the seconds from the first to the last statement, then the CPU seconds of PostgreSQL:

| | 0.2.0 | 0.3.0 | Checked afterwards |
|---|---|---|---|
| Upsert with a join | 12.3, 10.2, 10.0 (4.4, 4.4, 4.6) | 24.1, 29.7, 19.8 (15.8, 17.5, 14.1) | 11.6, 12.1, 12.6 (4.9, 4.7, 5.9) |
| Upsert with skewed keys | 9.6, 9.2, 7.6 (3.4, 3.6, 3.0) | 13.6, 17.8, 10.9 (6.8, 7.3, 6.0) | 11.1, 8.9, 11.2 (4.1, 3.6, 4.4) |

The medians stay a fifth above 0.2.0. The cause was not isolated; each page has more catalog statements than it had then.

PostgreSQL is busy for 5 s of a rebuild's 9. A page takes 32 round trips for its statements and about 14 for the catalog. Pipelines of 256 statements instead of 32 gained nothing that we could measure at a load average of 100:
6.8, 8.7 and 8.7 s against 8.8, 9.7 and 8.7 with the join, and 7.9, 8.7 and 9.4 s against 8.1, 7.6 and 6.5 with skewed keys. They were not kept. Larger pages were not tried, because each update of a hot row in one transaction makes the next slower.

## Unlogged tables

The time of the statistics reset missed a clean switchover. The timeline would miss a standby that restarts without promotion. A token in an unlogged table is lost exactly when the rows are.

A session that stalls inside a pipeline has no server timeout in PostgreSQL 15. Sessions now set TCP keepalives, which should cover a power loss, but were not tested with one. A paused node of another login stays a known issue.
