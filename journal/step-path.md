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

Not tried: a shared-memory ring, several appends in flight per stream, a state kept in the stream's head, and records encoded without
protobuf objects. The last two address what the profile shows. [Performance](../docs/performance.md) has the final figures.
