# The store's stalls

## Problem

Appends kept p99 under 25 ms only up to a fifth of their peak rate, in two of three runs
([throughput-results.md](throughput-results.md)). The suspects were the collector, flushes, the rotation
of log segments and page faults.

## Method

A temporary patch logged each slow sync, apply, flush and safepoint beside the client's slow requests.
Variants ran once each on a quiet 32-core VM. The promising ones then alternated on 8-core VMs, with 5 cores for the
servers. Those VMs are noisy, and their disks fall to about 50,000 appends/s after a burst.

## The first use of a VM's memory

The host maps a guest's page when it is first used. A buffered flush always takes new pages, so on a new VM
`pwrite` was 26% of the store's CPU time. Young collections that grew the heap took 80 to 130 ms instead of
10 to 20, probably for the same reason.

One run each, in this order, at 200,000 appends/s on 500,000 streams, without an audit:

| Variant | p50, p99 (ms) | CPU (µs) | Median flush (ms) | Longest pause (ms) |
|---|---|---|---|---|
| Unchanged, the VM's first run | 149, 795 | 32.8 | 932 | 133 |
| A: direct flushes and a pretouched heap of 1.5 GB | 7.6, 22 | 25.1 | 191 | 19 |
| A with ZGC | 9.2, 36 | 25.9 | 227 | 7 |
| A with the store's threads at nice 10 | 5.7, 16 | 24.3 | 185 | 11 |
| A with paced flushes, and random delays of flushes and rotations | 7.4, 20 | 25.4 | 269 | 12 |
| A with the last two, and proposal rounds of at least 3 ms | 8.2, 19 | 25.8 | 287 | 14 |
| The same with ZGC | 7.6, 21 | 25.7 | 283 | 7 |
| Unchanged, after the memory had been used | 8.4, 33 | 26.8 | 344 | 30 |

The host was also contended during the first run. Rotating a segment took 2 ms, so that guess was wrong.

## Each change by itself

| Change | Without | With | Kept |
|---|---|---|---|
| Flushes of unread events bypass the page cache (writing runs, share of the store's CPU) | 27, 26, 26% | 2.7, 2.9, 2.4% | Yes |
| A flush loads the first line of 64 records before the other lines (profile samples) | 272, 215, 229 | 180, 173, 174 | Yes |
| Replicas do not parse emitted events (decoding a step's record, share of the store's CPU) | 2.2, 3.0% | 1.3, 1.5, 1.8% | Yes |
| Those three (µs per append, limited by the disk) | 38.9, 35.3, 35.5 | 27.1, 30.9, 31.2 | |
| Flushes at nice 10 until they fall behind (p99 at 120,000/s in ms; 9 and 8 runs) | Median 29, worst 60 | Median 29, worst 147 | No |
| `MaxGCPauseMillis=5` (the same; 8 runs each) | Median 29 | Median 87 | No |
| A larger heap that never shrinks, with `MaxTenuringThreshold=1` (median pause, ms) | 5, 6, 6 | 19, 20, 30 | No |
| Prefetching every record of an append, and the frozen memtables (lookups, share of applying) | 39 to 46% | 35 to 46% | No |

The low priority looked best on the quiet VM, and three alternating runs there might still show a gain.
Pretouching was not timed alone. It would commit every node's heap and lengthen each restart.

Workflow histories still go through the page cache, because a failover or a takeover replays them
([failover-backlog.md](failover-backlog.md)). On a new VM that took up to 13% of the store's CPU time for steps.

## The search and the peer

A rate now passes with two of three trials. PostgreSQL starts each trial after a checkpoint and on an empty
table. That raised its SLO rate from 12,000 to 62,000/s, and its writes fell from over 100 kB per append to at most 8 kB.

`scripts/bench append --seconds 12`, alternating and audited, with warm-ups of 8 s and 3 s:

| Round | Peak | PostgreSQL's | Ratio | SLO rate | PostgreSQL's | Ratio |
|---|---|---|---|---|---|---|
| 1, on a new VM | 321,588 | 110,985 | 2.9 | 110,545 | 62,428 | 1.8 |
| 2, on a contended host | 274,347 | 149,458 | 1.8 | 145,746 | 42,034 | 3.5 |
| 3 | 317,194 | 193,662 | 1.6 | 237,895 | 72,623 | 3.3 |
| Medians | 317,194 | 149,458 | 2.1 | 145,746 | 62,428 | 2.3 |

The goals are 2 and 3. In round 1, the seven trials after the peak were slow although cores were idle: p99 at
100,000/s was 32 ms, and then 7 ms. That suggests a disk that was slow after 14 GB of writes, but it was not traced.

## Low load

An append takes 1.7 ms at 300/s, against 0.6 ms for a round trip and an fsync. It needs two round trips and
three concurrent syncs on one disk, so the goal of twice that floor leaves little for its thread handoffs. No change was tried.

## Runs that the manual omits

- An earlier `hot-stream` run on a slow VM had a p99 of 305 ms for the hot workflow, 180 ms for the others, and 623 ms for the others alone.
- Three `overload` runs with 3 server cores on the 8-core VMs offered only 1.2 to 2.2 times the peak. Their goodput was 125, 81 and 82%,
  and their refusal p50 2 ms, 6 ms and 3.3 s. Latency counts from the intended send time, so the last may be the generator's own backlog.
- `capacity` with 10M streams did 207,000 appends/s against 197,000 with 1M, but was stopped before its audit. In every
  `capacity` run the reference trial, which comes first, was the slower one, so the ratio overstates the result.
