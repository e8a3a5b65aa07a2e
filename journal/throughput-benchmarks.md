# Measuring throughput beside PostgreSQL

## Problem

The speed goals are ratios to batched PostgreSQL, but its figures (160,000 appends/s at 33 µs of server
CPU, and 70,000/s at p99 ≤ 25 ms) came from a separate program and another day. This VM varies by
20–40% between minutes. The first audit also read 1M streams one by one, and a fixed run length would
fill the disk at 500,000 appends/s.

## Method

- One `LoadGenerator` and one `HistoryAudit` serve both systems. Only `Appender` and the scan differ.
  Each run first checks that a stale epoch and a wrong position are refused.
- Every run has a new cluster, so the disk holds one run at a time. A trial ends at its time limit or at
  its share of `--disk-gb`, whichever comes first.
- The audit makes one subscription pass, checked on three threads. Payloads are a function of the request
  number, so the generator keeps 30 bytes per request.
- A stream has one append in flight. After 12 draws of busy streams the generator draws uniformly, which
  bounds its cost when hundreds of thousands of writes are in flight.
- The backlog is the CPU time that the servers use after the load stops, until they are under half a core.
  Store metrics would have been more exact, but this one definition also covers a standby's replay.
- `overload` does not retry, because the client's retries hide refusals and add load of their own. The
  audit checks that no refused write is stored. It gives the nodes 3 cores, so that one generator can
  offer three times their rate. With 2 cores the JVMs were still compiling after 40 s.
- `capacity` evicts pages with `posix_fadvise`, because a memory cgroup needs privileges. Evicting everything
  once a second is harsher than an LRU cache for hot index pages, and milder within that second.

## Tuning PostgreSQL 15

One run each, on 6 cores of a machine whose other 23 cores were saturated, so compare only neighbours.

| Variant | Appends/s | Server CPU | SLO rate |
|---|---|---|---|
| 4 connections × 2,048 | 91,735 | 52 µs | 28,666 |
| 8 × 1,024 | 117,286 | 45 µs | 43,982 |
| 8 × 2,048 | 96,085 | 53 µs | |
| **8 × 2,048, glibc keeps freed memory** | 130,163 | 42 µs | |
| The same with 512 MB of `shared_buffers` instead of 4 GB | 130,154 | 42 µs | |

- The plan is a nested loop over the primary key, and every update is HOT.
- Each backend took 8,000 page faults per second, because glibc unmapped each batch's arrays.
  `MALLOC_TRIM_THRESHOLD_` and `MALLOC_MMAP_THRESHOLD_` more than halved them.
- The wrong guess was that first touches of `shared_buffers` cost the rest. A small pool removed those
  faults and gained nothing. The limit is each standby's single replay process, at a full core.
- WAL segments are created beforehand, as a long-running server would have recycled them. They are
  filled in 8 KiB writes: Pinlog's own log showed that large writes leave 256 KiB folios in the page
  cache, and that each small commit then dirties a whole one.

On an otherwise idle VM, three runs of 6 s gave 91,186, 154,076 and 172,797 appends/s at 54, 35 and 30 µs,
so the median matches the earlier program. The slow run was the first on a new VM.

Three choices favour PostgreSQL: it does not store or deduplicate request IDs, its `events` table is
never vacuumed, and it has no page checksums.
