# The speed of an import

## Problem

The baseline copied 241,000 rows/s (goal 600,000) and drained 58,000 changes/s (goal 100,000). Other
workflows had a p99 of 88 ms at the default rate limit (goal 25 ms). A later run on a loaded machine gave
88,000 and 27,000, which looked like a regression.

## Roofline

A claim is 5 rows and one record of about 800 B. A source transaction has 1.75 changes.

| Stage | Cost | Bound |
|---|---|---|
| `COPY` on 4 connections | | 1.8M rows/s, from the prototype |
| Importer, copy threads | 2.3 µs per row | 1.7M rows/s on 4 threads |
| Stores | 160 B per row, written twice on each of 3 replicas | 1.5M rows/s on one 1.5 GB/s disk |
| WAL sender, one process | 3.4 µs of decoding and 11 µs in the kernel per change | **70,000 changes/s** |
| Importer, feed thread | 5.5 µs per change | 180,000 changes/s |

The prototype's 112,000 changes/s had 5 changes per transaction. Each begin and commit is a message too,
so for this workload the source itself was below the goal. The copy is bound by the nodes' CPU.

## The WAL sender

It calls `send` for each message, and an eager reader makes each one a packet and a wake-up. A raw reader
drained 300,000 changes in 150,000 transactions, on a loaded machine:

| Reader | Thousand changes/s, each run | Sender's kernel µs per change |
|---|---|---|
| Eager | 65, 71 | 11–12 |
| Pause of 0.5 ms | 79, 87, 95, 104, 168 | |
| **Pause of 1 ms** | 81, 112, 142, 153, 156, 166, 182 | 2.4–2.9 in the fast runs |
| Pause of 2 ms | 74, 97, 98, 158, 162 | |
| Pause of 4 ms | 70, 72 | 10 |
| Pause of 2 ms, fixed 1 MiB receive buffer | 142, 144, 164 | 2.7–3.3 |

The fixed buffer was the steadiest, so it went in first. **It was a mistake.** While the importer was
paused for 46 s, small packets overflowed the buffer, which the kernel could not grow. It dropped 21 of
them, and after the importer resumed the feed stood still for over 15 s, apparently in TCP's
retransmission backoff. `FeedSocketFactory` now only paces the reads.

## Other changes

| Change | Evidence | Own gain |
|---|---|---|
| The run store instead of RocksDB | RocksDB's writes, reads and flushes were over a third of a store's CPU | A store's CPU per copied row fell from 8.7 to 5.6 µs, with the log changes of the same hour |
| A projection that does not override `applyRowChange` skips imported rows | Parsing them was 45% of a worker's CPU | A worker's CPU per row fell from 2.6 to 1.1 µs |
| The fence trigger assigns instead of using `PERFORM`, so it starts one executor instead of three | | In a loop of updates, the trigger's cost fell from 25, 14 and 33 µs to 22, 10 and 23 µs |
| Feed batches have a phase per bucket, slices open in four steps, and the copy's burst is 10 ms instead of 50 | All 256 buckets sent at the same moment | Not measured separately |

The CPU figures are from profiles of 3M rows with everything on 9 cores, compilation included. There the
copy ran at 146,000 rows/s before the first two changes, so the figure of 88,000 came from the machine's
load and not from a regression. After them, the import's state machine is 29% of a store's CPU: version
counters 7%, head lookups 4.5% and digests 4%.

The benchmark itself had a fault: 16 synchronous legacy writers committed only 5,000 to 12,000 of the
15,000 changes/s. It now has 48.

## Unthrottled, on 9 cores

One run each of `--cases UNTHROTTLED --change-rate 1000 --rate 500`, with PostgreSQL, the importer, three
nodes and the generators on 9 cores of a loaded machine. No audit found a violation.

| | Before, 3M rows | After, 10M rows |
|---|---|---|
| Copy, rows/s | 146,197 | 285,175 (390,000 in its fastest 6 s) |
| CPU per row: nodes, importer, source | 40.6, 7.6, 3.7 µs | 18.7, 4.6, 2.7 µs |
| Feed, changes/s | 44,560 | 89,455 |
| CPU per change: nodes, importer, source | 114, 15, 17 µs | 56, 13, 12 µs |

The longer run spreads compilation over more rows, and the first ran under the profiler, so part of the
gain is not the code's.

| Peak RSS and live heap, MiB | Importer | Store | Worker |
|---|---|---|---|
| 1M rows | 968, 13 | 1,304, 70 | 383, 30 |
| 10M rows | 1,019, 13 | 1,653, 393 | 825, 31 |

## The first runs on 32 cores: both goals missed

Three runs of `--rows 6000000 --backlog 500000 --cases UNTHROTTLED --no-comparisons` on an otherwise idle
VM, beside 15,000 changes/s and 10,000 steps/s. No audit found a violation.

| | Runs | Goal |
|---|---|---|
| Copy, rows/s | 400,621; 357,246; 409,429 | 600,000 |
| Feed, changes/s | 52,868; 52,000; 57,419 | 100,000 |

The copy reaches about 500,000 rows/s after 4 s of compilation. Each connection opens, reads and sends its
chunk in turn, so overlapping those is the next thing to try.

The feed ran at a constant 49,000/s with the nodes responsive, which is slower than on 9 cores and no better
than the baseline. The likely cause, not confirmed, is that pacing failed to make the kernel coalesce, as in
the raw reader's slow runs, because the receive buffer had grown during the importer's pause.

## Other workflows' latency on an oversubscribed host

Two runs of `--cases LIMITED --rows 2500000` on 32 cores gave a p99 of 110 and 143 ms. The host was
oversubscribed (the virtual CPUs waited for 22% and 44% of their running time), and the p99 before the
import was already 12 and 34 ms. The better run shows where the tail is:

| Phase | p99 per 2 s |
|---|---|
| The first 4 s of the copy, while the JVMs compile the import path | 113–128 ms |
| The rest of the copy | 29–48 ms |
| The feed alone | 17–28 ms |
| The cutover | 71–123 ms |

A profile of the cutover has no hot spot: compilation is a fifth of the nodes' CPU, and the first
rehydrations an eighth of the workers'. The sweep after it now replays 8 streams at a time instead of 64;
that gain is not measured. Try next: an activation makes all requests of its partition wait for an
ownership round in the worker, although it changes no range's epoch; and the copy could start slowly.

## Why the feed was slower on 32 cores

While a backlog drained, `top` showed the WAL sender at up to 93% of a core, so it is the serial
bottleneck. A model reproduced it: one thread computes for 1.6 µs and writes a message of 55 or 330 B to a
loopback socket with `TCP_NODELAY`, under BBR, on a loaded machine. A change is about 2.1 messages.

| Reader | Thousand messages/s, each run | Sender's µs per message |
|---|---|---|
| Eager | 147, 165, 181, 194 | 4.7–5.7 |
| Pause of 1 ms | 130, 139, 139, 144, 145, 169 | 5.9–7.7 |
| The same without `TCP_QUICKACK` | 158, 176 | 5.7–6.3 |
| The same with a fixed 1 MiB buffer | 141, 158 | 6.3–7.0 |
| Pause of 20 ms when the socket is empty, fixed buffer of 128 or 256 KiB | 271, 279, 300, 310 | 2.8 |
| The same with the kernel's own buffer | 331, 333, 347, 364 | 2.7–3.0 |
| **Pause of 1 to 20 ms, in proportion to the last read** | 341, 341, 342, 356 | 2.8–2.9 |

In the model, the pause of 1 ms was worse than none. The guess that only a fixed buffer could make the
kernel coalesce was wrong too: a longer pause is enough. A constant 20 ms would delay every fence marker,
so the pause grows only above 8 MB/s.

Three runs that varied the pause, the copy's connections and its slices in flight were wasted, because the
virtual CPUs waited for 0.7 to 1.5 times their running time. They copied 181,000 (8 connections with 32
slices each), 219,000 (4 with 128) and 280,000 rows/s (8 with 128), in the order of falling contention. The
defaults stayed, and the benchmark's unthrottled case now sets `copy.connections` to 8.

## The full benchmark

One run of `scripts/bench import` on an otherwise idle 32-core AMD EPYC VM with a quiet host: 10M rows,
15,000 changes/s and 10,000 steps/s. It took 6 minutes, and audited 26M rows, changes and steps without a
violation.

| | Pinlog | Goal | Debezium, reading only |
|---|---|---|---|
| Unthrottled copy, rows/s | 565,442 | 600,000: **missed** | 318,363 |
| Unthrottled feed, changes/s | 81,771 | 100,000: **missed** | 51,404 |
| Copy at the default limit, rows/s | 98,433 | | |
| Other workflows' p99 during that import (9.5 ms before it) | 18.0 ms | 25 ms | |
| Their p99 in its copy, and in its cutover of 3.2 s | 15.1 and 48.2 ms | | |
| Their maximum | 462 ms | | |
| Their p99 in the unthrottled copy | 146 ms | | |
| Longest fence, with a backlog of 10.9 s | 87 ms | | |
| Longest unwritable time of a probed claim | 119 ms | 1,000 ms | |

- The limited case runs second, so the nodes had already compiled the import path. Four of its samples
  of 2 s had a p99 above 25 ms: the start, the cutover, and two adjacent
  ones at 310 and 241 ms, whose cause is unknown.
- The feed's rate is not steady between runs. The same VM drained only 47,598 changes/s after a copy of 1M
  rows, with the nodes at 194 µs per change instead of 114. That run was not profiled. On 9 cores with
  `--change-rate 1000 --rate 500 --heap 512m`, two runs gave 97,094 and 102,496.
- The fence trigger raised PostgreSQL's CPU time per change from 146, 153 and 148 µs to 262, 256 and
  233 µs. The writers' maximum rate fell from 70,768, 55,414 and 66,721 changes/s to 37,082, 50,370 and
  59,684. That is about 100 µs per change, five times its cost in a loop of updates.

## Memory

Peak RSS and the live heap after a full collection, in MiB, from one unthrottled run each. The runs with
3 GiB had 32 cores and the default load, and the others 9 cores and the lighter load above.

| Heap limit of stores and workers | Rows | Importer | Store | Worker |
|---|---|---|---|---|
| 3 GiB | 1M | 1,031, 17 | 1,396, 84 | 869, 32 |
| 3 GiB | 10M | 1,479, 17 | 1,690, 408 | 878, 32 |
| 512 MiB | 1M | 1,021, 16 | 583, 70 | 291, 25 |
| 512 MiB | 10M | 1,342, 16 | 706, 111 | 403, 25 |

The live heaps of the importer and the worker are flat. Their RSS includes garbage, for which the
collector may use the whole heap limit (2 GiB for the importer). The store's growth follows its heap limit
and not the rows: the same 10M rows leave 111 MiB instead of 408. That fits its caches of filters, indexes
and stream heads, which are limited to a third of the heap, and does not fit a leak.

## A row that the logic refuses

Three change logs with text or null in a number column imported without an error and gave no workflow
state. The importer stores rows unchanged, and the logic first sees them after the cutover. The stream was
then parked and nothing was lost, but the error named only the stream and the position. It now names the
table too (`ImportedStreamTest`). The importer gives no warning of such a row before the cutover.
