# The append path

`scripts/bench append` did 68,000 appends/s, and 15,000/s with p99 at most 25 ms. The goals are
320,000 and 210,000 on 6 cores: 18 µs of CPU for an append on three replicas. This entry covers
everything except the store.

## Method

Three nodes on 6 cores of a busy 32-core virtual machine, the client on 3 others, 512-byte payloads,
8,192 in flight for peak rates. A small driver read each thread's CPU time from `/proc`, and checked
each response's position but did not audit histories. Trials lasted 3 to 5 s after 10 to 20 s of
warm-up. **Most rows are single runs, and identical runs differed by up to 15%**, so trust a thread's
own figure more than the rate. Until the run store existed, a stub kept stream states in an array and
discarded records. It cost about 2 µs.

## Roofline

Estimates for one append in large batches, summed over three replicas:

| Work | Count | Bound | Measured at the end |
|---|---|---|---|
| Client connection: receive, parse, validate, hash, answer | 1 | 1.0 µs | 3.0 µs |
| Replication: 2 sends, 2 receives, 4 checksums | 1,170 B | 1.0 µs | 2.2 µs |
| Log: copy, checksum, direct write | 1,755 B | 0.4 µs | 1.2 µs |
| Decode, check, update the stream's state, build the response | 3 | 1.2 µs | about 5 µs |
| Garbage collection | | 0 | 0.4 µs |
| Sum | | 3.6 µs | about 12 µs |
| The store, applying and flushing | 1,750 B | | about 10 µs |

The payload is copied 16 times in user space before it reaches the stores: 4 times from the socket to
the entry, 6 times into frames and out of them, and twice for each log. Array copies were 7% of the
profile. The disk writes 1,470 MiB/s, and the log and one flush take
3,500 B, so the disk allows 440,000 appends/s before any merge.

An unbatched append needs 6 messages and 3 syncs. It passes 9 thread wakeups between the client's
call and its completion, and a wakeup of an idle virtual CPU takes 40 µs or more.

## Changes

CPU time is in µs per append.

| Change | Store | Its own gain |
|---|---|---|
| Start | Stub | 182,000/s. At 100,000/s: p50 12 ms, p99 45 ms |
| A SHA-256 instance per thread, loops instead of a regular expression, a flat stream state, payloads as slices of the entry | Stub | Apply threads 14.6 → 11.1 |
| `O_DIRECT`, and every released segment recycled | Stub | Disk 3,400 → 1,754 B; at 300/s, 806 KB → 14 KB. Log threads 2.5 → 1.9. At 100,000/s, p99 34 → 20 ms |
| Our own aligned buffer | Stub | Log threads 1.9 → 1.5 |
| Peer connections on the Raft thread | Stub | I/O and Raft threads 7.0 → 5.9. At 300/s, p50 2.2 → 1.9 ms |
| One apply thread until it falls behind (`CoalescingExecutor`) | Stub | At 20,000/s, apply threads 56 → 41 |
| Common proposal rounds (`ProposalPacer`) | Stub | At 20,000/s, 204 → 190 in all, for 0.7 ms more p50. Nothing at 100,000/s |
| A busy client sends once a millisecond | Stub | At 100,000/s, I/O threads 11.4 → 7.2, and the client 16.5 → 11.1 |
| All of the above | Stub | 269,000/s. At 100,000/s: p50 4 ms, p99 8 to 22 ms |
| Validated appends are read in place (`LogEntry`) | Runs | Apply threads 22.7 → 19.4; 136,000 → 144,000/s |
| Appends are announced, so that the store prefetches | Runs | Apply threads 19.4 → 11.9, but with 400,000 streams instead of 1M from here on |
| Transparent huge pages | Runs | 27.3 → 24.6 and 38.0 → 31.8 in two pairs of runs; 5% or less in a third |
| Frames are encoded in place, and read into one buffer | Runs | Raft thread 2.4 → 2.2, which is within the noise |
| Short time slices (`ShortSliceThreadFactory`) | Runs | At 175,000/s, in three pairs: p50 11.6 → 9.3, 7.2 → 6.4 and 12.7 → 11.1 ms; p99 45 → 55, 21 → 19 and 46 → 32 ms |
| Followers apply small batches once per tick | Runs | Apply threads 33 → 23 at 20,000/s. See below for latency |
| End | Runs | 200,000 to 262,000/s, at 21 to 28 µs. At 175,000/s, p99 was 19 to 58 ms |

A later change removed allocations from the apply threads: one `CodedInputStream` per entry instead of
four per append, a sequential prefetch of the entry, no header builder for a plain event, the stream's
state parsed straight into its builder, and responses built only when they are read. In alternating,
audited runs of `scripts/bench append --peak-only --streams 400000 --seconds 8`, CPU time fell from 22.8
and 24.6 to 20.6 and 22.8, while the rate went from 251,000 and 234,000/s to 249,000/s twice. Both runs
also had huge pages for memtables; one without them gave 20.2 and 285,000/s. The parts were not timed
separately: the profile gives each 1 to 3%, which is below the noise.

With followers deferring, three of four clusters had a low-load p50 of 2.3 to 2.8 ms, and one 1.35 ms,
against 1.5 to 1.7 ms without. Every thread, the client's too, was slower in those runs, and an
acknowledgement does not wait for a follower's state machine, so the shared machine is the likely
cause. Alternating runs of `scripts/bench latency` agree: one append at a time took 1.65 and 2.37 ms with
deferral and 1.81 and 1.70 ms without, and the slow run also had a slow disk. Relative to each run's own
round trip plus sync, that is 5.0 and 5.6 times with deferral, and 5.9 and 7.2 without.

Only the leader validates an append and hashes its stream ID. Every replica still checks the request
ID, epoch, position and release, in `StreamCommands`, whichever way the entry was decoded.
`RandomCommandTest` applies one log both ways and compares the responses and the stores.

## Why the tail was long

1. **The log wrote everything twice.** Compaction releases a second's worth of segments at once, and
   the pool kept one. The others were deleted, and their successors zero-filled beside the commits.
2. **The page cache writes back whole folios.** Zero-filling left 256 KiB folios, so a 600-byte entry
   wrote 256 KiB on each replica.
3. **Batching by backlog alone keeps the cores full at any rate.** Batches shrink until their fixed
   cost uses all the CPU time: 20,000 appends/s took 3.8 cores, and 100,000 took 4.4.
4. **On full cores, each handoff waits for a time slice** of 2.8 ms.

## Garbage collectors and compiler options

`scripts/bench append --peak-only` on another machine, audited, three clusters at a time with their
data in memory. Each figure is one run, relative to G1 in the same round.

| Option | CPU time per append | Median and longest recent safepoint |
|---|---|---|
| G1 (kept) | 25.9 to 27.4 µs | 10 to 15 ms, 38 ms |
| ZGC | −4% | 0.2 ms, 17 ms |
| Generational Shenandoah | +37% | 3 ms, 30 ms |
| Parallel | −16%, in a round in which the host was contended | 19 ms, 52 ms |
| Compact object headers | +4% | |
| The default inlining limits | −2%, after a warm-up that is twice as slow | |

Pauses looked like the cause of the tail, but were not: at 140,000/s G1 pauses for 4 to 9 ms once a
second, and p99 was 19 to 25 ms with G1 and 25 to 54 ms with ZGC. A 32 MiB young generation, meant
to stay in the CPU's cache, halved the rate, because requests in flight survive each collection.

## Overload

A group's queue refused whatever arrived when it was full, so one stream could get all others
refused. `AppendAdmission` gives each slot an eighth of the free space instead.

Refusals were still slow. A saturated node's I/O thread gets only its share of the cores, so requests
waited for seconds in the client, unread. The client now refuses writes itself while its node answers
`OVERLOADED` and is far behind (`LoadShedder`). That raised goodput in `scripts/bench overload` from
76% to 93% of the peak in one pair of runs; two earlier runs without it had 85% and 102%.

That check ran when a batch was sent, so a refusal still waited in the send queue while the 8 MiB flow
control window was full. It also ended 50 ms after the node's last refusal, which let the queue fill again.
Now it runs on the caller's thread, counts unsent calls, and raises its limit gradually. The generator's
one thread could not offer three times the peak, so the scenario has three. Both changed together.

| | Offered or answered | Goodput | Refusal p50, p99 (ms) | Recovery |
|---|---|---|---|---|
| Before | 1.5 times | 93% | 1,100 | 8 s |
| Before, nodes on 2 cores | 2.5 times | | 700 | 1.8 s |
| Limit growing by 10,000 calls/s | 3.0 times | 112% | 0.5, 359 | 2.3 s |
| The same again | 3.0 times | 115% | 25, 1,031 | 4.3 s |
| Limit growing by 2,000 calls/s (kept) | 3.0 times | 115% | 0.1, 184 | 1.0 s |
| The same again | 3.0 times | 98% | 0.1, 86 | 0.8 s |

At the higher rate, accepted appends had a p99 of 1.9 and 2.4 s. A node that reads slowly without refusing lets the limit
outgrow its own queue within two seconds, so the limit now grows by 2,000 calls/s. With only 4 shared
cores, the generator offered 1.5 to 2 times the peak with either rate, and its backlog took seconds.

`overload --steps` misses the goal. In one run on shared cores, the generator offered 2.1 times the
peak, refusal p50 was 0.6 s and recovery took 9 s. `worker_requests` admits several seconds of signals.
A lower limit would also refuse the backlog of a failover, and was not tried.

## What is missing

- **The peak rate** is 80 to 90% of the goal. The store is 46% of the profile, mostly cache misses, and
  the JIT compiler was still 9% in these short runs. Serializing requests again on the leader is only 2%.
  It stays, because it makes the entry canonical: with a client's own bytes, a repeated field could
  make the replicas read another append than the one that the leader validated.
- **One append at a time takes about 1.5 ms**, from 2.2, against a goal of 0.6 ms (twice a round trip
  of 0.1 ms and a sync of 0.2 ms). The remaining wakeups could go only by spinning, or by syncing and
  applying on the Raft thread, where a slow disk would stop heartbeats.

## What did not help

- Given a heap buffer, the JDK allocated a new aligned buffer for most `O_DIRECT` writes, and the page
  faults took 4% of the node's CPU time.
- Memtable pages from 16 MiB slabs with `MADV_HUGEPAGE` cost 20.6 and 22.8 µs, against 20.2 without.
- Polling in the I/O and Raft threads for 1.5 ms after each event, in one run: 1.61 ms for one append at
  a time against 1.65, for 30% more CPU time. Wakeups of those threads are not the main cost.
- Round timeouts of 5 and 10 ms were no different from 2 ms at 180,000/s.
- The first guess was that a future, a timer and a lock for each request mattered. Together they are
  under 3% of the profile, and gRPC's framing is about 2%, so gRPC stayed.
