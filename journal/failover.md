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

## After a power failure

Unless stated otherwise, a run has five nodes and the clients on one 8-core AMD EPYC virtual machine. Three such machines
differed in speed. The store and the worker were rewritten during this work, so only figures within one row or table
are comparable. "Outage" is the longest wait, including the fault's 3.5 s. "Drain" is its part after `healthy`.

The guess was one algorithmic fault. Per-thread CPU samples, profiles and a trace of one hot stream showed several small ones,
and one large cause: **cold JVMs saturate the machine**. Compilers used 40-45% of all CPU time, the profile of the rest was flat, and each
round trip from a worker to its store took 150-350 ms.

| Problem | Change | Gain |
|---|---|---|
| Class loading and linking | `pinlog optimize`, an ahead-of-time cache | Restart to the next fault 16 s to 11-13 s; no shorter drain |
| With the cache's profiles, C2 compiles every hot method at once | Train without C2, so methods first run as unprofiled C1 code | Drain 6.1, 6.0 and 2.4 s to 3.7, 3.0 and 2.9 s |
| The first worker to attach got most groups, which then moved back with their backlogs | A leader that was elected without a worker waits 1 s. Leaders do not return to a backlogged node | Moves during the drain stopped; none measurable in time |
| One node won 9 of 16 elections | Preferred leaders campaign first | 3 or 4 groups each; not timed alone |
| Probes used over a core during the outage | After 2 s, one per 50 ms | Not measured alone |
| A leader that only sends was replaced after two timeouts | It steps down after 700 ms, and asks a follower to campaign | New leader after 0.8 s, from 1.65 s |
| The client sent its backlog only after a probe's result | It sends once the probe is not refused | None measurable |
| A leading worker attached without its releases | It loads them and replays 64 streams first | Drain about 0.25 s shorter, but outage about 0.4 s longer. **This moves time before `healthy`; it is no real gain** |
| Timers, effects and projections competed with the backlog | They yield for 3 s | Audit drain 2.3-3.2 s to 1.5-2.6 s (C1 only) |
| One retry among 110 queued signals cost a refused append, a lookup and a second execution | The lookup runs beside the load | That detour took 0.45-0.75 s in the trace. Audit drain 2.2 s to 1.7 s (C1 only) |
| A takeover resumed on cold workers (4.4 s) | Jobs and sweeps yield too, for 5 s | Not measured alone |

### Compiler options

Outage in seconds after one `POWER_OFF` at 1,000 steps/s, on each of the three machines:

| Cache | Options | Outage |
|---|---|---|
| Trained with C2 | Default | 14.1, 21.6, 15.3 |
| | C2 threads on one core | 13.8, 16.6, 11.8 |
| | C2 threads at nice 15 | 16.3, 16.2, 13.6 |
| | One C2 thread | 15.5, 15.9, 14.5 |
| | C1 only | 9.1, 11.9, 10.1 |
| Trained without C2, later builds | `Tier2ProfileDelayFactor=2000` | 12.0, 11.0, 12.0 |
| | The same with 12 compiler threads | 10.8, 10.2, 10.1 |
| | The same with most other threads at nice 7 | 10.7, 10.5, 10.0 |
| | The same with blocking C1 compilation | 11.6, 10.9, 9.8 |
| | C1 only | 7.9, 8.5, 8.0 |

Only turning C2 off helps much, so `cluster start` does that below two cores per node. The fault runs briefly did so too. A review
found that this changed the test, so it is now their `--small-jvms` option. In that mode one compiler thread suited the audit
(1.7 s, against 2.5 s with two), and two suited `bench faults` (1.6 s, against 2.1 s with one). Those are single runs of nine faults,
in which a pause or a partition follows a power failure. Two were chosen.

The trap limits of the first section are gone. They also disabled intrinsics: in single runs, three 2-core nodes peaked at
96,000 steps/s with them and 109,000 without, and a pause at about 66,000/s was no worse without.

## At 70% of peak load, again

[failover-backlog.md](failover-backlog.md) continues this section.

**The target is still missed.** `scripts/bench failover` gives each node two cores of its own. The new leader is ready after
0.65 s, but two nodes then serve only 45-65% of the three nodes' peak, so the backlog grows. The worst latency kept rising even after the
rate had recovered. Probably refused requests lose to new ones at each retry; that was not traced.

| Machines | Snapshot interval | Peak | Load | Worst latency 2 s after a pause | Worst overall |
|---|---|---|---|---|---|
| One, 9 cores | 16 KiB | 109,000/s | 60% | 1.6 s | 2.3 s; 2.1 s after a kill (stopped early) |
| One, 9 cores | 16 KiB | 115,000/s | 70% | 1.6 s, and 2.6 s a second later | Over 8.5 s |
| One, 9 cores | 4 KiB | 100,000/s | 70% | 1.5 s, and 1.7 s | 11 s |
| One, 9 cores; hot streams bypass `BatchLimiter` | 6 KiB | 96,000/s | 70% | 1.6 s, and 1.9 s | 10 s; 35 s after a kill that followed at once |
| Four | 16 KiB | 45,000/s | 70% | 1.4 s, and 2.2 s | 14 s with a kill |
| Four | 6 KiB (chosen) | 44,000/s | 70% | 1.1 s, and 1.4 s | 3.2 s; 44 s after a kill |

Shorter tails help the first seconds, and cost 2-16% of the peak. The bypass gained nothing, and is reverted. A limit of 8,192 batches
instead of 1,024 gained nothing either. Not tried: admission by a request's age, and states on a standby worker.

**Ten minutes without faults had 8 term changes**, on the four machines at 30,900 steps/s. All belong to one event in minute 7: writes stalled for
about 4 s, one node's three groups moved away, and they returned. The backlog took a minute to clear, with a worst latency of 55 s. The cause is unknown.
That node had the most CPU steal (5%), and nodes do not log why they give up leadership. The run's 24,183,002 writes passed the audit.
