# What a restart costs on one core

## Problem

On [400 one-core machines](time-budget.md), a zone was ready 84 s after its restart. In the realistic schedule, [steps took 17.5 s](slow-machines.md#what-stands-in-the-way) when restarted nodes took their partitions back.

Unless stated otherwise, three nodes have one pinned core each, eight partitions and 900 steps/s, as in `scripts/fleet local --first-core 0`. The machine had a load average of 50 to 110 on 32 cores,
which made a core about as slow as the fleet's, and changed one build's times by a factor of 2. A real-time process took 0 to 25% of each core, in place of the network's tunnel.

## Where the time went

The mix has 1,040 releases in four applications. CPU time comes from each thread's scheduler statistics, and from async-profiler.

| Phase | Counters | Mix | What ran |
|---|---|---|---|
| Until the node listens | 13 to 15 s | 9 to 16 s | C1 for 11,300 methods in the store and 10,400 in the worker (55%), the main threads (25%), C2 (13%) |
| Catch-up | 2 to 6 s | 4 to 14 s | Following alone takes 25 to 35% of the core until C2 has compiled it |
| Scratch cluster | 54 s | 46 s | It never serves five times the coming load beside the real replicas, so it runs into a limit |
| Loading releases | 3 s | 111 s, beside the scratch cluster | About 25 ms each: inflating and scanning every class (31% of the worker), codecs (23%), and three SHA-256 passes. The store's pass had no intrinsic after 35 s, and took 12% of its time |
| The first minute as a leader | | 95 to 99% busy | Store 45%, worker 23%, C2 11%, and four handler processes 15 to 20%. Each of those downloaded and loaded every release of its application again |

## Changes

| Change | Its own gain | Why it is safe |
|---|---|---|
| Workers and handler processes read the node's JAR with a stored index | Loading and sampling 1,040 releases without a scratch cluster: 28 to 45 s in five runs, and 63 and 71 s on slowed cores. The only complete run before had the scratch cluster beside it (111 s); one without had not finished after 39 s. In profiles, the scan and the download are gone | The index is written only for a JAR whose SHA-256 was verified. It has that hash, and CRCs of itself and of the JAR. After any mismatch the JAR is downloaded as before |
| A handler process builds only effect handlers, unless a JDBC projector needs the workflows | **None visible** in the handlers' total of 15 to 20%, which is mostly the start and compilation of four JVMs. The profile of a load attributes two thirds of it to what is now skipped | The worker has already loaded and checked the whole release |
| A precompiled node skips the scratch cluster under a light load | Counters: ready after 15, 16, 19, 20, 21, 22 and 26 s, against 72 s in one run. The worst step was 0.29 s with zones 28 s apart, against 0.11 s. On a core slowed twofold: 65 s and 1.03 s | Standbys and the node's delay still decide each move |
| A node that was far busier than its peers waits up to 5 s between returns | In three runs of the mix without it, steps took 1.2 to 1.6 s after the second partition. In two with it, 0.37 and 0.54 s, but the first of those had a scratch cluster, and the runs did not alternate | It delays only returns from a leader without a delay |
| A cancelled warm-up stops within its round, and does not drain its backlog | Not timed. On 400 machines it had run for 2 to 10 s after an election | The scratch cluster is deleted anyway |

`scripts/bench restart` then had worst steps of 1.0 and 0.8 s, and its hot stream returned after 50 and 42 s.

The scratch cluster stays for many releases. With it, the mix's worst step at the return was 0.37 and 0.39 s; without, 0.4 to 1.6 s in eight runs. That costs about 30 s until readiness.
The 17.5 s did not occur here with either build. The worst was 2.4 s, without a scratch cluster and with C2 at nice 15, on a slowed core whose only peer led everything else.

## What failed

| Attempt | Result |
|---|---|
| C2 at nice 15 once the warm-up is skipped ([patch](../experiments/spare-time-compiler.patch)) | The first run had 0.42 s against 1.56 s, and the next two 1.6 and 2.4 s. A saturated node then stays in slow code, and a priority cannot be raised again |
| The threads that apply entries and answer queries at nice 0 | 1.2 s in one run |
| Training with thresholds 8 to 10 times higher, so that fewer methods are precompiled | 8,300 methods instead of 11,300, and 15 to 25% less CPU time until the node listens. But `StepDriver::flushBatch` is then no longer among them |
| Precompiling 30 classes at a time instead of 100, for a shorter queue | 10% and 0% less CPU time in two pairs |
| Counting bytes to tell the mix from counters | A counter's step has about 500 bytes of commands, and the mix's about 700 |

## What stands in the way

- **Precompilation** is now two thirds of a restart: 9 to 14 s of CPU time, and 28 s on the fleet's slowest machines. Without it both JVMs start in 5.7 s of CPU time, but must then compile under load.
  The JVM compiles every trained method whose classes are initialized, so only a cache for each role could omit the other's library code. That was not built.
- **Handler processes** start when their first effect is due, and each compiles its own JVM. Starting them before leadership was not tried: a follower does not know which applications will have effects.
- **The first start of a new build** replays samples of every logic version before its worker attaches. With 1,040 versions that took over 60 s.
- **A slow machine** is ready once it follows. Whether it can lead shows only when it does.
