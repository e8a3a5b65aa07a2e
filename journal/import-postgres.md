# Trusting a PostgreSQL source

## Problem

A crash during the copy left 461 of 3,000 workflows wrong, and the import completed. A rollback does not
flush the WAL, so the restarted server reused transaction IDs that a stored chunk snapshot contained, and
the feed dropped the new transactions. The fault runs had missed it, because they crashed a server whose
WAL was flushed. A restored disk snapshot, a wildcard in `synchronous_standby_names` and several kinds of
DDL broke other assumptions. The rejected options below were reasoned about, not built.

## Decisions

**Flush after each snapshot, on its own connection.** Another connection could reach a restarted server.
`SELECT pg_current_xact_id()` is not enough: `RecordTransactionCommit` flushes only if the transaction
wrote WAL. The cost is one commit per chunk.

**Keep a high-water mark in the source.** Comparing the checkpoint with `pg_current_wal_lsn()` fails once
the restored server has written as much WAL again. A checksum of the last transaction needs WAL that the
slot has released. A row that only a checked importer raises stays low indefinitely, and needs no new
state in the partitions. It holds a transaction ID too, because a chunk can be ahead of the checkpoint.

**Report no flush position to a server that would count the importer as a standby.** Refusing `*` would
exclude a common configuration, and would miss a later change of the setting. Never reporting one would
make every import reconnect to advance its slot.

**Keep the previous replica identity in a trigger's comment.** In the import's definition it would be lost
if `start` died after changing the source, and a second import of the table would record `FULL`.

**Record catalog entries in the source.** A hash in the definition would stop an import at a harmless
`ADD VALUE`, and the event trigger could not read it.

## Results

PostgreSQL 15, on a machine with other load.

| Run | Result |
|---|---|
| `scripts/bench import-crashes --parallel 5 --heap 2g` | 200 crashes, 34,997 reused IDs, 1,576,026 rows and changes, no violation |
| `scripts/bench import-crashes --no-verification` | 200 crashes, 66,612 reused IDs, 515,394 rows and changes, no violation |
| 20 crashes without verification, the flush and the mark's transaction ID check | 53 rows and changes lost |
| The simulator without the flush | 10 of 200 seeds fail; with it, none |

## What went wrong

- The first restoration left a table at `FULL` behind a long query. Its handler for
  `object_not_in_prerequisite_state` also caught the lock timeout, because that name denotes all of class 55.
- A chunk could be stored before the first checkpoint, whose checksum says that the mark is in use. A
  session now stores its progress first. The feed's earlier start then exposed a race in a test, which
  assumed that the copy opens its slices before the feed reaches them. It now forces both orders.
- The first run with verification hung in one of its imports. The harness
  queried the server between pausing its processes and killing them, and no new connection could
  start, presumably because a paused process held a lock. It now sends no query in that interval.
