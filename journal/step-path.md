# The store drives the step

## Problem

The worker was an outside client of its own store. A signal crossed 8 sockets and could be refused in 10 places, 6 of them after its
logic had run. Under a backlog, resends and late refusals fed each other: a restarted one-core leader collapsed in 8 of 8 runs.
A step cost 45 µs at peak against 18 for an append. The goal was 27.

## Roofline

Estimates for one 512-byte step beyond its append, in batches of 200.

| Work | Before | Now | Bound |
|---|---|---|---|
| Socket crossings between store and worker, per batch | 4, over HTTP/2 | 2, flat frames | 0.2 µs |
| Thread wakeups for them, per batch | 6 to 8 | 3 or 4 | 0.3 µs |
| Parses and encodings of the payload | 3 and 4 | 2 and 2 | 2 µs |
| Logic, JSON and digest | 1 | 1 | 2 µs |
| Cache misses to reach the state, and its copy by the collector | 6 objects | 6 objects | 3 µs |
| Admission and the answer | | | 1 µs |

That is about 9 µs, so the goal needs the bound and an unchanged append.

## Design

- `StepDriver` and `AdmissionQueue` are in `core`, without threads or clocks. The worker's tests and the workflow simulator run them.
- **Cold streams are pulled, not pushed.** To push a snapshot with the signal, the store would need a copy of the worker's cache
  directory, and would have to keep a stream's later signals behind its read. The worker asks instead, over the same socket and without a
  read barrier. A cold step therefore has two local round trips. Pushing was not built.
- An append that the local node refuses unexecuted is routed to the new leader, where the epoch decides. One with an unknown outcome ends the epoch.
- A retry joins its original in the worker's batch, not in the store's queue. The client no longer resends on a live connection, so few arrive.
- Plain appends keep their own small admission rule. They have no worker to wait for, but share the client's credit.
- `StreamMachine` lists a stream's states. Its `BLOCKING` state still runs the older sequential code for refusals, parking and long replays.

Deleted: the recovery queue, held calls, off-heap calls, the batch limiter, the worker's queue limits, the load shedder, probe acceptance,
duplicates found in a tail, the worker's client stripes and its response pacing.

## Experiments

`scripts/bench steps` on 6 cores with data in memory. "Idle" is a 32-core machine that ran two such clusters at once, one run per row.
"Shared" is 10 cores at the highest priority on a saturated machine.

| Change | Machine | Result | Kept |
|---|---|---|---|
| Linger of 0, 1 and 3 ms, at 100,000/s | Idle | p99 137, 105 and 47 ms; at 135,000/s offered, 120,000, 112,000 and 132,000 served | It grows with the work in progress |
| A window of 2.5 MB instead of 12 | Idle | 109,000/s against 138,000 | No |
| One thread for short tasks, instead of up to six | Idle | 138,000/s against 150,000 | |
| The same, three alternating pairs | Shared | 117,000, 127,000 and 163,000/s against 110,000, 92,000 and 60,000 | |
| The same, each in three runs that alternate with 0.1.0 | One cluster alone, on disk | Peak 139,000/s with it and 156,000 without; 0.1.0 had 154,000 and 153,000 | No |
| Default inlining in the worker | Idle; shared | 166,000/s against 138,000; then 132,000, 107,000 and 156,000 against 117,000, 127,000 and 163,000 | No |
| Worker on ZGC, Shenandoah, a 64 MiB young generation, at 100,000/s | Idle | p99 187, 461 and 61 ms against 105; all served less at 135,000/s | No |
| Compact object headers | Idle | 129,000/s against 138,000 | No |

The shared machine misled us: with one thread, the node that holds the backlog probably gets too small a share of the cores. The final
peak equals that of 0.1.0. The rate at a p99 of 25 ms rose from 53,000 to 73,000/s, but its search changed too. The gain is on one core
([fleet.md](fleet.md)) and under a backlog.

Eight-core virtual machines were useless for this: identical builds cost 62 to 84 µs.

## The wrong guess

We expected the two removed crossings to be most of the 27 µs between a step and an append. They were a few. At 38 µs, the profile
had 9 in apply, 5 in flushes, 4 in Raft and the log, 6 in the store's I/O threads, 10 in the worker, 2 in its collector and 2 in compilers.
No method of the worker exceeds 4%; its samples are cache misses on the 20 or so objects that one step allocates and revisits after the commit.
The worker's young collections pause for about 17 ms, which sets p99 from 100,000/s.

## Small states in the head, and as bytes in the cache

The collector's log of a worker with 330,000 cached counters showed two costs. In a steady state, a young collection scanned 41,000 cards in
50 ms of CPU time, because each step stores new objects in an old one. While the cache grew, it also copied about 800 bytes per new stream.
Fewer objects per stream would have removed only the second cost.

- An append now stores a snapshot of up to 256 bytes in the stream's head, which the store rewrites anyway. If a later append has none
  for that release, the store moves it to the snapshot table. Otherwise a takeover's shadow could lose its only snapshot, and replay 60 MB.
- The worker keeps such streams in the ring that the store uses for heads, and restores the state for each batch. A young collection
  then took about 10 ms of CPU time. Every step now runs the code of a cold step, so we deleted the sampled evictions.

Three alternating runs, each beside two other clusters on an otherwise idle machine, with data in memory and without an audit.
The host stole 17 and 14 s of CPU time in the first and third run before the change, so only the second is a fair comparison.
The two changes were not timed separately.

| | Before | After |
|---|---|---|
| p99 at 80,000/s | 181, **41**, 55 ms | 23, 25, 28 ms |
| p99 at 120,000/s | 1,196, **120**, 823 ms | 244, 105, 257 ms |
| Served of 240,000/s | 120,000, **136,000**, 96,000 | 125,000, 144,000, 136,000 |

So the tail at a moderate load improved, and the peak did not. Larger states gain nothing.

The same runs had two more variants of the new build:

| JVM options | First 20 s | Served of 240,000/s |
|---|---|---|
| Ours | 123,000, 126,000, 119,000/s | as above |
| Default inlining | 89,000, 90,000, 88,000 | 178,000, 155,000, 168,000 |
| That, and the parallel collector | 90,000, 84,000, 73,000 | 181,000, 167,000, 175,000 |

The right column overstates their gain, because they probably ran their last trial after the first cluster had ended. We kept our options:
P6 depends on how fast a restarted node warms up, and the peak is only a goal.

## The mix

`steps --mix` keeps 5.3 to 5.6 of 6 cores busy at any rate from 4,000/s, because queries and tasks start rounds of their own. We guessed that
the responses to read barriers, which skip the linger, were the cause. Three simultaneous runs of each variant showed no gain, so neither stayed.

| At 8,000 signals/s | CPU time per signal | p99 |
|---|---|---|
| Unchanged | 703, 693, 686 µs | 81, 25, 22 ms |
| Those responses wait for the linger | 704, 696, 692 µs | 39, 34, 28 ms |
| They do not, but carry no new requests | 698, 697, 691 µs | 33, 25, 30 ms |

## What remains

At the peak, the worker has 33% of the samples, applying 21%, the store's I/O threads 17%, flushes and merges 12%, Raft and the log 8%, and the
store's compilers 6%. No leaf of the call tree exceeds 4%.

Not built:

- **A shared-memory ring.** Reading and writing the socket is 2 to 3% of the samples, and a ring would keep its copies.
- **Several appends in flight per stream.** It would save a busy stream one round trip of latency, but shrink its batches.
- **Records without protobuf objects**, which is the only candidate that the profile supports for the peak.

[Performance](../docs/performance.md) has the final figures.
