# Coordinating a takeover

## Problem

A takeover replays up to 2M streams, which takes longer than a client, a coordinator or a partition leader can be assumed to live. It must not delay live steps, and a refusal must change nothing.

## Decisions

**The stored state names the next job.** `RolloutJobs.findNextJob` is a pure function of one metadata entry, and each outcome is applied by compare-and-set. There is no coordinator lease, because a stale coordinator can only replay or install a deployment that is already committed. Driving the rollout from the CLI was rejected: an interrupted command would leave partitions on two generations, and automatic rollback would need a second implementation.

**Checkpoints travel with the poll.** Storing per-partition cursors in the metadata group would make its write load grow with the partition count. The poller holds them instead, and a new partition leader resumes from the one in the next poll. A new coordinator attaches to running jobs by their deterministic IDs. Only a partition that loses its leader together with the coordinator starts again, and preparation then resumes each stream from the snapshot that it already wrote.

**Refusals are stored too.** The first design recorded only rollouts that started. But a paused node can hold a copy of a request that another node has since refused or found to be a no-op, and execute it after the operator has rolled back. Every outcome is now written under its request ID.

**The previous takeover is finalized in the same generation as the next one.** Finalizing first is simpler, but a refused deploy would then end the shadow, and turn the next rollback from one handoff into a full takeover. Preparation runs before that verification, because it is the more likely one to fail.

**Preparation is metered by scheduler delay.** A fixed rate is wrong on either 1 core or 32. Steps and replays share the virtual thread scheduler, so the time that a replay task waits to start is also what steps wait. Concurrency halves when its mean exceeds 2 ms, and otherwise grows by one per 10 ms, up to 64. This sees the worker's CPU, not the store's disk. It now only bounds concurrency; see below. `DeployOptions.skip_preparation` and `skip_shadow` exist to measure those two phases; those figures are also outstanding.

## What the simulation found

`RolloutSimulationTest` interleaves requests and job outcomes for 200 seeds of 200 steps. Seed 20 failed on its first run: `rollback --to --park` can take over and suspend one version at once, and the commit looked for shadows only among served versions. The takeover was then never finalized or reverted automatically. None of the 11 scripted scenarios covered it.

## Tuning at scale

Quarter-size runs have 500,000 streams and 30,000 steps/s on 9 cores of a loaded machine. Each ran once, and the rest of the system changed between them.

| Build | Takeover | p99 during it | Maximum | p99 before it |
|---|---|---|---|---|
| Batched replay, metered by scheduler delay; default G1 | 45 s | 705 ms | 848 ms | 87 ms |
| `ReplayThrottle`; only reused streams are warmed; ZGC | 42 s | 109 ms | 229 ms | 36 ms |
| Larger batches; hot streams catch up outside their queue; tuned G1 | 18 s | 103 ms | 179 ms | 30 ms |
| A baseline that rises more slowly and also falls during a job (reverted) | 25 s | 147 ms | 347 ms | 27 ms |

**Two batches in flight were too few.** Each waited 30-50 ms for its read barrier, so 100,000 streams took 14 s. There are now up to 16, and a separate limit on their cores.

**Scheduler delay was the wrong signal.** It does not show the stores' load, and warming was not metered at all. `ReplayThrottle` uses the latency of live appends.

### Full size

`scripts/bench deploy --seconds 4` at `c6c40c8`, on an otherwise idle 32-core virtual machine: 2M streams at 120,000 steps/s. Runs alternated, and each was stopped after 180 s.
That was too short: only one finished its audit (12.3M writes, no violation). In the first run with each collector the host was contended, and the takeover had not finished after about 105 s.

| Worker | p99 | Maximum | p99 before | Takeover | Rollback | Disk |
|---|---|---|---|---|---|---|
| G1 (chosen) | 97 ms | 341 ms | 35 ms | 52 s | 0.18 s | 32 GB |
| G1, audited | 159 ms | 403 ms | 40 ms | 44 s | 0.15 s | 30 GB |
| Generational Shenandoah, huge pages | 418 ms | 1,239 ms | 175 ms | 92 s | 0.15 s | 42 GB |
| The same | 257 ms | 660 ms | 110 ms | 69 s | 0.14 s | 37 GB |

P6 and the rollback goal hold. The goals of 25 and 250 ms are missed, and p99 misses even before the takeover. In the quarter-size plot, latency is raised throughout preparation, not only at the handoff.
One run also had a 329 ms stall after the rollback, whose cause is unknown.

## Where the tail comes from

A quarter-size run hides the full size's problems: its caches hold every stream, and each thread has a quarter of the load. It also
exaggerates JIT compilation, which took 3 s of CPU time in each process, more than the replay. `scripts/bench deploy --nodes 1 --streams 666000 --rate 40000`
gives one worker its full-size load, without replication. Every row below is one run on 9 cores of a loaded machine, with a profiler attached.
The one-node runs were not audited. Latency is that of the takeover.

| Setup | Build | Takeover | p99 | Maximum | p99 before it |
|---|---|---|---|---|---|
| Quarter | Start | 18 s | 288 ms | 484 ms | 29 ms |
| Quarter | Separate scans; no snapshots of short histories | 17 s | 176 ms | 279 ms | 39 ms |
| One node | Also both changes of the throttle | 57 s | 98 ms | 241 ms | 29 ms |
| One node | Also a minimum young generation, huge pages and two clients | 46 s | 44 ms | 141 ms | 25 ms |
| Quarter | All changes, with one client | 18 s | 200 ms | 369 ms | 54 ms |

At quarter size, p50 fell from 28 to 12 ms, but the tail did not clearly improve. In the last run it came from the first 3 s of the takeover, probably because six JVMs
compile on 9 cores. No later step took more than 85 ms.

The changes within a row were not timed one by one, and an earlier run like the first row had a p99 of 103 ms. So the evidence for each change is a profile or a log:

- **Scans shared batches with steps' reads.** A group's queries ran on one thread and were answered together, so a cold step could wait for 128 histories. Scans now have their own batches and threads.
- **Preparation stored a snapshot of every stream**, although most had one record. It now uses the threshold of live steps. One store's apply time fell from 6.3 to 4.9 s. Without a snapshot, a cold step under a shadow would read its records twice, so the store reuses them.
- **The throttle reacted late.** Its interval decayed to 0, and doubling from 0.5 ms had no effect for several windows. It now halves the measured rate.
- **The throttle's baseline could only rise during a job.** The compilation spike of the first two seconds raised it, and the throttle then tolerated that latency. It now rises five times more slowly, and falls at any time. An earlier attempt lacked the previous change.
- **G1's mixed collections came in bursts.** They exceed the 10 ms target, so G1 shrank the young generation to 5%: eight pauses of 13 ms, 55 ms apart. With a minimum of 30%, pauses fell from 4.2% to 2.8% of the time.
- **The worker's I/O thread averaged 54% of a core**, so it drained a backlog slowly. A worker now has one client per 16 cores. Two used 34% and 29%.

The goal of 25 ms is still missed. A worker is paused for more than 1% of the time, 10 ms at once, so p99 includes a whole pause. The 329 ms stall after a rollback
did not recur in these runs. The nearest event was a 124 ms pause of a store's collector, with mostly system time; page faults are a guess.

## Full size, with long stalls

`scripts/bench deploy --seconds 5` on the 32-core machine. The first three audits found no violation. The last two commands were stopped before they reported theirs. Builds or a demo ran beside parts of these runs.

| Build | Takeover | p99 | Maximum | Disk |
|---|---|---|---|---|
| 5635849, which flushes records with direct I/O | 103 s | 2,057 ms | **12,698 ms** | 48 GB |
| The same without direct I/O for runs | 74 s | 76 ms | **7,373 ms** | 38 GB |
| 4273f7f, with buffered flushes and temporary logging | 37 s | 38 ms | 124 ms | 28 GB |
| 9c2678c, with three warming passes | 43 s | 80 ms | 231 ms | 30 GB |
| The same code, on the idle machine | 105 s | 435 ms | **8,954 ms** | 48 GB |

**Three runs broke P6, and the cause is not confirmed.** The first guess was cold reads after direct flushes, but the second run read nothing
from disk. Its rate fell by 8,000 steps/s at the last handoff, which is the rate of the hottest stream, and 7 s is about the time to replay that stream's
records since its preparation. So warming probably missed it. One pass skips a stream that is evicted at that moment, and the rest of a batch after any error.

The third run logged both failed batches and long rehydrations, but had neither. Long histories now get two more passes, and a failed batch is logged.
**That did not fix it:** the fifth run stalled in the same way. All three takeovers above 70 s stalled, and both below 45 s did not, so the cause is probably
systematic, and not a rare eviction. 
`--variants` has not been run at this size.

### The cause

Warming cached the new release's state without a snapshot, and the cache guessed its size as a quarter of the replayed history. A hot stream thus outweighed the whole cache,
and warming evicted what it had just loaded, so more passes could not help. `ShadowTest` has the case: 40,000 records and an 8 MiB cache. The state is now measured after a replay, and
snapshotted. The extra passes had covered two real but rare misses, which have their own fixes: a failed batch is retried stream by stream, and the cache lists the streams that it has just sampled.

A [standby](standby.md) has since replaced warming, and a semaphore the limit by scheduler delay.
