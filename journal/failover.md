# Failover under load

Writes may stall for at most 2 s. With elections of 600-900 ms, the demo still reached 2.2 s on 8
cores, and four faults at 11,000 steps/s gave 14 and 23 s.

Until [Separate machines](#separate-machines), all figures are single runs on AMD EPYC virtual machines, with three nodes and the load generator on
one machine. The machines' speeds differed by up to a factor of 2, also from run to run, so only
large differences mean anything. The builds were intermediate ones around `b6fb95e`. Fault runs use
8 cores and `scripts/bench faults --nodes 3 --streams 100000 --no-deploys --rate R --kinds K`.
`scripts/bench steps --streams 100000 --seconds 45 --server-cores 8` peaked at 39,263 steps/s.

## The largest cause was the JIT compiler

The first guess was slow elections. But a minute after the start, compilation still took about 40%
of the nodes' CPU time. A failover runs branches that C2 has pruned, which should discard the large
methods that contain them. That mechanism is inferred from the table; deoptimizations were not counted.

| JVM options | One pause at 11,000/s | Peak steps/s |
|---|---|---|
| Default | 3,422 ms | 42,686 |
| Less inlining | 2,192 ms | |
| No uncommon traps | | 28,431 |
| Both (chosen) | 1,492 ms | 39,263 |

## Other causes

| Problem | Change | Effect |
|---|---|---|
| A crash waited for the election timeout | A closed connection starts the election | Leaders 0.3-0.7 s after the kill began, from 0.8-0.9 s |
| Random timeouts split votes | Voters campaign in turn | Leaders mostly 0.65-0.8 s after a pause, from 0.7-1.05 s |
| An isolated owner kept its clients' signals until the network healed (4.8 s) | The node fails them when it loses the partition | `IsolatedOwnerTest` |
| A cold worker with a backlog missed heartbeats, so leadership moved between cold workers | Requests leave the I/O thread; refusals are delayed | Not measured alone |
| A restarted node got all its partitions at once, and its warm-up was limited to 2 s | One group at a time; a longer warm-up | Not measured alone |
| Rehydration waited up to 570 ms for a permit | Permits follow the heap, not the cores | Not measured alone |
| Probing moved the client's oldest calls to the end of the queue | Oldest first | None measurable |

## Result: the target at 70% of peak is missed

| Steps/s | Faults | Worst latency |
|---|---|---|
| 11,000 | Two kills and two pauses in a row | 2.3 s (before: 14 and 23 s) |
| 16,000 | Kill | 1.2 s |
| 16,000 | Pause | 1.5 and 2.6 s |
| 27,000 | Kill | 2.0 and 3.4 s; 4.0 s while the node restarted on the same cores |
| 27,000 | Pause | 2.4 to 3.7 s in seven runs |
| 27,000 | Pause, while a restarted node has no worker yet | 5.7 s |

At 27,000/s the new leader is ready after 0.7 s. The CPU is then saturated, and each round trip from
the worker to its store takes 100-600 ms. A stream whose signal committed just before the fault needs
four: load, refused append, lookup, append. Marking retries, so that the lookup runs beside the load,
would save two. The replayed tail now does that (see below).

Without faults at 27,000/s, no leader changed in 10 minutes. Only the first 6 had the full load,
because the disk then filled up and writes were refused.

## The demo

| Options | 8 cores | 2 cores |
|---|---|---|
| Default JVM | 71 s, 2,183 ms | Stopped after 6 minutes |
| C1 only | | 179 s, 2,097 ms |
| C1 and the serial collector | 47 s, 1,157 ms | 93 and 106 s; 1,503 and 1,710 ms |
| With the changes above, a 100 ms client linger on 2 cores, a slower copy, and a minimum rate for replay jobs | 41-49 s; 919-1,226 ms | 3 of 8 runs passed (88-96 s; 1,252-1,559 ms); the others took 108-309 s and 2.1-6.5 s |

On 2 cores the profile is flat. Starting the JVMs alone takes 11-27 s. Without a minimum rate, the
background limiter appears to fall to one task on a saturated machine: takeovers took up to 4 minutes.

## What did not help

- Limiting each partition to 192 or 512 active streams, so that a backlog waits once: 2.8 and 3.1 s,
  against 2.4 s without.
- In the demo: `SCHED_BATCH`, huge pages, and copy chunks of 2,000 rows.

## Separate machines

The 2 s target is still missed.

Three sets of four 4-core AMD EPYC virtual machines each ran three nodes and a load generator. Their
network is tunnelled, which takes about half a core of each node. A one-off driver around
`LoadGenerator` sent counter signals to 100,000 Zipf-distributed streams. Over 40 s, the sets peaked
at 53,300, 44,100 and 42,800 steps/s. Fault runs offered 31,000/s, which is 58%, 70% and 72% of that.

Each run pauses one node for 7 s, and kills another 25 s after the pause began. A figure is the
worst latency, in seconds, of any write answered within 7 s of the fault. "+" means that it was still
rising then. "*" marks the fastest set.

| Build | Pause | Kill |
|---|---|---|
| Before (`20c7b3a`) | 5.1, 3.3, 3.6* | 6.8+, 6.6+, 3.3* |
| Fewer round trips, and no snapshots on rehydration for 5 s | 3.6, 3.7 | 6.2+, 6.2+ |
| Fewer round trips, and 1,024 batches at a time (chosen) | 2.5, 2.6, 3.0* | 4.5+, 2.5, 2.5* |
| The same with 384 batches | 2.4, 2.9+ | 9.9, 15.7 |
| The same with 1,024 batches and 4 MiB appends | 2.5* | 4.0+* |
| At 22,400/s, before | 2.3, 4.4 | 2.3, 3.9 |
| At 22,400/s, chosen | 2.6, 2.9 | 1.8, 2.1 |

Two more runs had a profiler attached during the pause: 4.1 and 7.0+ for the first row, 6.7+ and 6.9+ for the second.
One run of each of the first three rows was audited, with about 3.5 million writes and no violation.

**Fewer round trips** is three changes. Together they gained nothing measurable, so they were not
timed separately. `FailoverBacklogTest` counts their requests.

- Signals that arrive during a rehydration join its batch.
- Retries that are in the replayed tail are answered from it, without a refused append and a lookup.
- A state cached in another Raft term is checked with one full load, before any append.

**The wrong guess was that round trips are the cause.** Two nodes of three have about 67% of the
capacity, and get 70% of the load. They answered 10,000-25,000 steps/s in the first 2 s after a fault, and
the store's apply threads used more CPU than the whole worker. Requests from the moment of the fault stayed
unanswered for seconds while newer ones passed them.

**`BatchLimiter`** gave the gain. Unlike the limit per partition above, it covers the whole worker and
starts the oldest request first, so unaffected streams yield. With 384 batches, latency was already
7-11 s before the kill, probably because the limit reduced throughput while leadership moved back.
The limit grows with the cores; more than 4 were not measured.

**`ReleasePreloader`** loads a release when it is deployed, and warms a worker that leads nothing.
It is not timed, because every worker in these runs was already warm.

Not tried: deferring the apply work of follower replicas during a failover, and keeping hot states
on a standby worker.

### Ten minutes without faults

The fastest set, with the second row's build, was offered 37,300 steps/s for 600 s. **There was no election**,
but the cluster did not sustain the rate, so a 40 s peak overstates its capacity.

| Minutes | Steps/s | p50 | Worst latency |
|---|---|---|---|
| 1-3 | 37,100-37,400 | 96-136 ms | 1.7 s |
| 4 | 37,300 | 203 ms | 13 s |
| 5-10 | 29,600-33,500 | 1.9-48 s | 173 s |

Latency counts from the intended send time. In a late sample, RocksDB compaction used 0.4-0.7 cores of each node.
One request failed, probably at its 150 s timeout; its error was not recorded, and the run's audit
was stopped before it finished.

## The demo's stale appends

One of three demo runs on 2 cores counted no stale append, and failed for lack of that evidence. The first guess
was that 500 ms between resuming the worker and its store was too short. That was wrong: with up to 5 s, one of ten
runs still counted none, and four counted only 3-8. Probably the worker can learn the new epoch from a read before
it executes any queued signal, which is correct behavior. The demo now says so and pauses the owner again.
