# Where projection rows live

## Problem

A projection must be exact after failover, and its watermark must never pass an unapplied record.

| Option | Why not |
|---|---|
| One global table, with rows routed by key | Rows and checkpoint are in different Raft groups, so exactness needs a transaction or per-row deduplication. |
| Rows in the worker's memory | Every failover replays the partition. |
| Rows per slot | Survives a split unchanged, but an aggregate has up to 16,384 shares to merge on each read. |
| Rows per partition, merged on read | Chosen. One write commits rows and checkpoint. A read costs one request per partition, and a changed slot range forces a recomputation. |

## Details

- Storing the watermark appends a log entry, which the watermark must then pass, so an idle projection would write forever. The cursor advances only in memory until a page has records, and [reads report the stored one](projection-consistency.md).
- The store fences by owner, and a deploy keeps the owner. The runner of the previous release could therefore commit after its successor had started. The checkpoint now carries the ownership epoch.
- Reading rows on demand costs a round trip per key, and the wait would count against the projector's deadline. A page is instead run once over absent rows to collect keys, which are read together, and then run again.

## The JDBC sink

| API option | Outcome |
|---|---|
| The keyed rows, as `jsonb` | SQL readers would get unmerged shares per partition, and no columns or indexes of their own. |
| The projector gets a `Connection` | It could commit without the checkpoint, its I/O would count against the step timeout, and the determinism scan would need an exemption. |
| The projector lists statements | Chosen. It stays pure, and 32 statements share a round trip. An error does not say which one failed, so the page then runs again one statement at a time to name the record. |

None of these was benchmarked. One run of `JdbcProjectionTest` applied 9,151 records exactly once through a worker kill, a node kill, an owner paused inside its transaction, a database crash and two rebuilds. None of 2,944 SQL and 1,152 API watermark samples passed an unapplied record.

- **One lock per projection.** With a lock per partition, two pages that update the same aggregate rows in different orders deadlock, and PostgreSQL takes a second to detect each. Serial transactions also let a node use one connection per projection. The cost is the throughput of one session.
- **Paused owners.** `idle_in_transaction_session_timeout` releases the lock of a worker that stops between statements. A session whose pipeline was only partly sent is active, not idle, so a worker whose lock wait times out also terminates projection sessions that have waited 10 seconds for their client. The tests cover only the first case.
- **A schema per build.** Renaming a schema takes no table lock, and the projector's SQL needs no table suffix. The first idea, to drop the live schema in the switch, would have waited for readers and cascaded to users' views.
- **Idle heartbeats.** Unlike a checkpoint in a partition, one in the database adds no log entry, so it is refreshed every second. Without that, SQL readers could not tell idle from stopped.

## Switching builds

- A switch needs the pending build at or past the live one in every partition at once. If both advance freely they overtake each other, and under load that may never hold. The live build therefore stops at the watermark of a pending build that has caught up.
- The first attempt bounded the live cursor with `high_index`. That was a wrong guess: the change feed reads in log order, and `high_index` only marks a partly read entry. The runner then truncated the page. Since the feed reads [windows in stream order](run-store.md), it passes `max_log_index` instead.
- The same outdated assumption made `lagMs` too low: any page that raised the watermark reset the lag, even with a backlog behind it. The lag now counts from the last applied record's time until a read reaches the end of the log.
- Keyed rows switch per partition, and two versions cannot be merged. A partition waits until all are ready, and a read that sees both versions asks the remaining partitions for their pending rows.

## Removed projections

The store cannot list tables, so each partition registers the names that have had rows, and every new owner deletes the rows of those that are not deployed. The checkpoint remains, because its epoch fences an earlier runner. SQL tables are kept: a rollback should not drop what other systems query.
