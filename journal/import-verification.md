# Verification before a cutover

## Problem

Release 0.1.0 fenced its source without looking at the result. A PostgreSQL crash during the copy left 461 of
3,000 workflows wrong under the status COMPLETED. A mapping that threw on every row parked all streams after
the cutover, when a rollback was no longer possible. `import verify` was optional, ran no workflow logic, sent
one request per stream, and kept its progress in temporary files.

The source is read by key range, and a bucket is a hash range. Reading the source once per bucket would mean
2,048 scans of 600M rows.

## Comparing rows

Only the last option was built. The other figures are estimates for 600M rows.

| Option | Why not |
|---|---|
| Select each bucket's rows before its wave | Buckets × rows, or an expression index in the user's database |
| One fingerprint per row in local files, as `import verify` does | About 12 GB, lost when another host takes over |
| One exported snapshot for the whole comparison | Holds back vacuum, and dies with its connection |
| **A sum of row hashes per bucket, and one snapshot per chunk** | Does not name the stream that differs |

The state is about 40 bytes per bucket plus the snapshots, so it fits in the metadata group, and no state machine
changes. After a mismatch, the importer runs the per-row comparison for that one bucket to name streams. A sum
cannot see reordered changes, so each before-image is also checked against the stream's earlier rows. Rows are
hashed as bytes: the copy and the feed share one encoder.

A restart of the source starts a new comparison. `pg_postmaster_start_time()` was the first choice for
detecting it, but the postmaster survives the crash of a backend, after which transaction IDs are reused as
well. The recovery resets `pg_stat_archiver.stats_reset`, so both values are compared.

A change log is not read a second time: that would compare the log with itself. Its marker's checksums come
from the real source.

## Folding

A background check cannot cover the changes that follow it, and the last one can commit just before the fence.

| Option | Why not |
|---|---|
| Fold each stream at each change | Costs the history per change: 15,000 changes/s × 67 rows per claim |
| A new bucket phase between the marker and the activation | A state machine change, unavailable to running imports until an upgrade is finalized |
| **The importer holds the marker until the changed streams have folded** | Adds a few round trips to a fence |

Each bucket stores the log index and the release of its last fold, and a subscription from that index lists the
streams to fold again. Long histories get a snapshot, so the fold inside a fence reads only their tails.

Sequence numbers depend only on the feed, so a marker cannot be dropped. An importer that finds a marker which it
has not approved, such as its predecessor's, aborts that attempt first. Without this rule, 2 of 100 simulated
seeds activated a change that no worker had folded. Without the fold inside the fence, 20 of 93 did.

A failing mapping withdraws the cutover request instead of leaving it pending: otherwise the deploy of a fix
would start a cutover that nobody is watching. All buckets pass before the first is fenced, while a rollback
is still free. The price is that a cutover which overtakes the background comparison first applies the backlog
up to the comparison's snapshots.

## A deploy during a change log's fence

A PostgreSQL wave reopens its fence after 800 ms and verifies outside it. A change log's fence cannot reopen, so a new release
made the importer fold every stream while writes waited: 3.1 s in the audit, and in proportion to the rows beyond that.

| Option | Why not |
|---|---|
| Hold rollouts while the marker is requested | An operator may take hours to append it, and a rollback must not wait |
| Refuse a takeover whose `completeImport` fails | Does not cover rollbacks, and a partly copied stream may fail without a fault |
| **Fold under the new release in the background, and abandon that at the marker** | A release that arrives just before the marker is unchecked |

The last is no new exposure: the same release, deployed just after the marker, was never checked either. A takeover has replayed
every history by then, so only `completeImport` can fail, and the shadow then reverts the takeover.

## Measurements

With the WAL flush after a snapshot and the check of the high-water mark both removed, a crash during the copy
left 420 of 3,000 streams wrong. The verification stopped the import, and no fence was ever closed.

`scripts/bench import --no-comparisons --change-rate 5000 --rate 1000 --heap 1g`, three nodes on 32 cores that other
work kept at a load average of 40 to 75. These are single runs, so only the CPU times are comparable.

| Case | Result |
|---|---|
| `UNTHROTTLED`, 5M rows, 4 connections, two runs | 288,000 and 431,000 rows/s verified; the copy reached 296,000 and 376,000 |
| CPU time per verified row, other load included | Nodes and workers 20 to 22 µs, source 4.8 to 6.4 µs, importer 4.9 µs |
| `LIMITED`, 2M rows, cutover at a lag of 11 s | Longest fence 149 ms; a claim was unwritable for at most 190 ms |

In a worker's profile, the replay takes 39% of the samples, with JSON parsing as its largest part (17%), and
executing `completeImport` takes 22%. A worker gives background work an eighth of its cores, and at least two.
The source and the streams are read one after the other, so the default limit of 500,000 rows/s for each allows
250,000 rows/s overall.
