# The import algorithm

## Problem

600M rows that take 15,000 changes/s must become immutable per-claim streams, with each change stored
once. Cutover must work while the import lags, and may refuse a claim's writes for at most 2 s.

The figures in the next four sections come from throwaway prototypes that preceded the code:
PostgreSQL 15.18, pgjdbc 42.7.15 and Debezium 3.7.1 on 8 shared cores of an EPYC VM, over loopback,
with no replicated store behind them.

## Reading the source

| Reader (2M rows of 303 bytes; 1M changes) | Median of 3 runs | Client CPU per row |
|---|---|---|
| Feed, pgjdbc with `pgoutput` | 112,000/s | 5.8 µs |
| Feed, embedded Debezium | 75,000/s | 26 µs |
| Copy, `COPY` on 4 connections | 1,772,000/s | 1.6 µs |
| Copy, range `SELECT` on 4 connections | 1,726,000/s | 1.9 µs |
| Copy, Debezium on 4 threads | 303,000/s | 16 µs |

We use pgjdbc directly. Debezium does more per row, since it builds typed values, but the deciding
reason is that we need each chunk's snapshot. The feed's ceiling is the server's single WAL sender.

The driver's default automatic flush lost a committed transaction in 3 of 3 trials, and in 0 of 3 once
disabled. The slot is no authority either: it moved backwards after restarts, and when advanced by
somebody else it delivered 1 of 101 rows without an error. So the checkpoint lives in the cluster, is
stored before it is acknowledged, and is compared with the slot after every connect.

## Joining the copy and the feed

- *One exported snapshot* is exact, but it dies with its connection, so a copy of hours cannot resume.
- *Copy first, then read the feed* retains 44 to 770 GB of WAL per hour (extrapolated from 820 B to
  14.3 KB per update).
- *Watermarks or LSNs around each chunk* assume that a commit in the feed is visible to queries. It is
  not: 1,587 of 51,959 snapshots missed a transaction with a lower commit LSN, and one of three
  prototype runs lost changes. The final states still matched; only before-images exposed the loss,
  which is why `import verify` checks them.
- **Chosen: a short snapshot per chunk, and a filter by transaction ID visibility.**

## Cutover

| Variant, with a backlog of 5 s | Median fence | Worst |
|---|---|---|
| Fence a bucket at once, apply oldest first | 437 ms | 5,085 ms |
| Catch the bucket up, then fence it | 306–323 ms | 641–812 ms |

Small buckets alone do not help, because the marker waits behind the whole backlog. Priority needs
per-bucket queues, hence the spool.

## The fence

A flag that a trigger reads let through a transaction that had already written, an older
`REPEATABLE READ` snapshot, and a replica-role session. An advisory lock, `FOR SHARE` and
`ENABLE ALWAYS` close these three holes. Reopening on a timer could produce two writers, so the
partition's log decides between marker and abort, and only a committed abort reopens.

## Changes made while building it

- **Slices are per bucket, not per partition.** Every command then routes by slot and all state moves
  with a split. It costs 512 commands per chunk and one state entry per bucket and chunk, which are
  deleted at the end.
- **No empty batches.** The prototype advanced idle buckets with them. The importer already knows each
  bucket's oldest unacknowledged record, so it computes the checkpoint by itself.
- **One recovery path.** A lost source connection discards the spool and resumes from the checkpoint,
  exactly as a takeover does.
- **Redeliveries in a change log are dropped by request ID.** A high-water mark over `source.lsn` looks
  simpler, but LSNs go backwards between interleaved transactions and repeat within a `COPY`, so it
  would drop real changes. The request ID index costs one lookup per line.
- **An unstorable change travels as a failure record.** The first version threw in the reader. Then the
  `UPDATE` that repairs an oversized row would stop the feed forever, through its before-image. Now the
  partition raises the error only if no baseline contains the change.
- **Settling an attempt names the phase.** A rollback reuses its attempt number, so a delayed duplicate
  of "activation observed" would have marked the fence as reopened while it was still closed.
- **The row trigger is an `AFTER` trigger**, because another `BEFORE` trigger can still change the key.
- **Attempt numbers have their own table.** They were first a column of the fence row. A test with one
  long `REPEATABLE READ` writer then stalled the whole cutover: its `FOR SHARE` lock blocked the abort's
  update of a fence that had never closed.

## Second review

- **The watchdog was never tested against the source**, so a node without the password left a dead
  importer's fence closed. Asking only leaders fails after an election, and a request to each node needs
  new routing and opens hundreds of connections at once. Chosen: every replica probes by itself and stores
  the result in its partition. A new leader also aborts inherited attempts at once.
- **Starting over.** A "reset" event would be cheaper to write, but a projection that counts rows would
  count them twice. A retraction lists the rows, so consumers need no new concept. The generation is
  applied to a bucket on read, which fences the old importer in the whole partition with one entry. The
  first version dropped the new log's lines as redeliveries; request IDs now include the generation.
- **Missing change log lines.** Running `verify` before activation would read the whole log inside the
  fence. Chosen: partitions keep an 8-byte fingerprint per current row, deleted at the end. It also exposed
  that a restarted Debezium snapshot stored rows twice. The marker waits until all buckets have applied
  what precedes it.
- **Silent gaps without the DDL guard.** A table that left the publication and came back, or
  `ALTER TYPE ... USING`, passed every check. Catalog row versions now reveal both, before each wave.
- **A 4 MiB limit per change** stopped at rows of 2 MiB. Splitting an update into a delete and an insert
  changes its meaning, so imported records got the 16 MiB limit of an append instead.

## First run on a replicated cluster

One functional run, not a benchmark: three local nodes on a 32-core machine with a load average of 45,
1M rows, about 10,000 changes/s, the importer in a 400 MiB heap, and a stream type without workflows.
Cutover began at a lag of 10 s and took about 5 s. The longest fence was 125 ms, and the audit against
the writers' record found nothing lost, duplicated or reordered.

## Benchmarks

`scripts/bench import` at 3f61f99 (the 10M runs with the simulator's environment added): three local
nodes, PostgreSQL 15 and the load generators on one 32-core EPYC VM, 15,000 changes/s and 10,000
steps/s. Nothing has been tuned or profiled. No run that finished had a violation.

| `--cases LIMITED` | 10M rows, one run, load average 42–65 | 2M rows, three runs, idle machine |
|---|---|---|
| Copy | 98,579 rows/s | 91,181–94,634 |
| Lag at the cutover | 10.7 s | 10.7–11.1 s |
| Longest fence | 152 ms | 87–165 ms |
| Longest unwritable time of a probed claim | 241 ms | 205–301 ms |
| Other workflows' p99 before the import | 11 ms | 10–22 ms |
| Their p99 during it (goal 25 ms) | 88 ms | 84–119 ms |

| `--cases UNTHROTTLED`, one run each, load average above 40 | 10M rows | 1M rows, `--rate 3000 --backlog 300000` |
|---|---|---|
| Copy (goal 600,000 rows/s); Debezium, reading only | 88,264; 192,934 | 74,553; 104,067 |
| Feed (goal 100,000 changes/s); Debezium | 27,123; 47,002 | 56,661; 20,927 |
| Importer: live heap, peak RSS | 13 MiB, 1,150 MiB | 15 MiB, 1,076 MiB |
| Store | 300 MiB, 2,929 MiB | 114 MiB, 1,852 MiB |
| Worker | 26 MiB, 959 MiB | 29 MiB, 1,089 MiB |
| PostgreSQL CPU per change without and with the trigger | 148–163 µs, 238–274 µs | 140–162 µs, 232–344 µs |

Three unthrottled runs on the idle machine exceeded their 130 s limit and gave no figures.

Removing the limit does not speed the copy up, and raises the workflows' p99 to 636 ms. That points to the
partitions' apply path, which import batches share with steps, and not to the source. The store's growth
is probably its bounded head cache and RocksDB budget filling; a larger run must confirm that. Try
next: fewer slices in flight (128 now), and a copy rate that backs off with the partitions' latency.

## Simulation

1,500 seeds of `scripts/simulate --imports` pass, and all 8 mutants are detected. It showed that a
workflow can create a stream under the prefix between an import's registration and its first
acquisition. The partition then refuses the import, so nothing is lost, but it needs another prefix.
