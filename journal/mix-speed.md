# The mix: its collector, its projection and the work that it leaves

## Problem

Release 0.4.0 ran the mix at 12,050 signals/s with a p99 of 25 ms, and peaked at 37,200/s. The goals were 2 and 1.5 times that. Its peak left 11 to 14 s of work, and hundreds of fixes had not been measured.

"Local" is `steps --mix --nodes 1 --partitions 4 --streams 330000 --server-cores 3` on a 32-core AMD EPYC virtual machine whose other cores were busy. One node compiles three times sooner than three, and
its worker has about the load of one of three on six cores. Equal runs differed by up to a quarter, so counts and shares of a profile say more than rates. "Idle" is three nodes on six cores of another such machine.

## Where the time goes

**The fixes cost nothing that we could see.** With three nodes on three cores, 0.4.0 and 73c18ab1 took 412 µs against 432 and 398, and steps had 24.2 and 24.4% of the workers' samples.

| Local, µs per signal | 7,000/s | Peak |
|---|---|---|
| Steps, queries and the link | 45 | 29 |
| Projection, and its client's threads | 12 | 8 |
| Effects and timers, with the handler process | 16 | 4 |
| Background replay | 5 | Under 1 |
| The worker's collector | 8 | 24 |
| The store, with one replica | About 90 | 42 |
| All, with compilers | 198 | 120 |

**The work that a peak leaves** is unchanged. It is, on the idle machine: the [background replay](background-replay.md), 0.35 cores for up to 30 s; flushes and merges, 0.1 to 0.5; and C2, about 0.2. The benchmark waits until the servers use under
half a core, and an idle cluster's loops take 0.1. The replay is a sample with a budget, which 0.3.0 did not have, so no caller waits for it. Timers, effects and the projection had drained, except after a handler process had started on saturated cores.

## Changes

| Change | Gain by itself | Why it is safe |
|---|---|---|
| A page of committed records grows to 8,192, and cached rows outlast a pause of a minute. At 1,024 records per two round trips, a saturated partition fell behind, dropped its feed and scanned | Local peak: scanning and sending those pages fell from 9.8% of the store's samples to 0.7%, and the worker's client threads from 2.4 µs to under 0.7. That run also had the pause interval below | The checksum and the checkpoint's compare-and-set are unchanged. A page grows only after one that was small and fast |
| `HeapPrefaulter` maps the memory after the old generation. A pause promotes 6 to 12 MB, and a first access took up to 2 ms per MB on a virtual machine | System time in a local run's pauses: 0.8 s against 4.7. Idle, on new memory: 0.1 to 0.4 s in the peak's pauses against 4.1. No gain once the host has backed the memory. The faults still cost their CPU time | The advice changes no byte. It maps at most 128 MiB early |
| After eight quick snapshots, a stream writes one a second, or one for each 64 KiB | Local, 32,000 signals to 10,000 workflows: 2,026 snapshots against 2,797. We estimate 1 to 2% of the CPU time | A snapshot is a cache. A busy stream's tail can be 64 KiB instead of 6 |
| Handler processes inherit the worker's inlining limits | Idle, at fixed rates: their compilers took about 3 µs per signal against 7.5, from 16 runs and 2 | |

One node of 73c18ab1 and one of the finished build, which also has that hour's other changes, ran at the same time on the same three cores: 292 against 240 µs at the peak, and 343 against 361 in the warm-up.
Consecutive runs of three nodes, at a load average of up to 80, had 254 µs for 73c18ab1, and 546 to 697 for builds with these changes. Every thread was slower by the same factor, so we blame the machine, but did not prove it.

## What failed

Nine variants ran two or three times each on the idle machine, three clusters side by side. That was a mistake again: a cluster became 15% cheaper when its neighbors finished, which hid any smaller gain.

| Attempt | Result |
|---|---|
| A background replay that samples the newest entries once its backlog would outlast 30 s, in pages of 256 records (`experiments/sampled-background-replay.patch`) | With three cold nodes on three cores it still ran 17 s after the load, because a round visits every partition within the duty cycle. Two earlier versions with larger pages gained nothing, one of them on the idle machine. The last was not run there |
| A young generation that follows the load (`-XX:GCPauseIntervalMillis=800`) | Local peak, at 30,000/s in one worker: the collector took 9 µs instead of 24. Idle, at 10,000/s in each: 15 to 17 against 18 to 22. But `isolation --faults LARGE_STATES` had 2 to 4 full collections in each of four runs, and none in three without it |
| More mixed collections (`-XX:G1MixedGCCountTarget=24`) | One full collection in that scenario |
| `-XX:MaxTenuringThreshold=0` | Local, with compact headers: pauses of 8.4 ms instead of 11.5, until mixed collections took 14 to 42 ms. Idle: within the noise |
| That, with a young generation from 2% | Pauses of 7 to 11 ms, over twice as many, and no better p99 |
| Compact object headers | Within the noise |
| Less inlining and fewer loop optimizations in C2 | Perhaps a fifth less compilation; within the noise |
| async-profiler's `live` option, to find the survivors | It reported objects that cannot survive a step |

## What stands in the way

Both goals are missed, and no gain in the rate is shown: see the [alternating runs](time-budget.md#one-machine-against-040). The profile is flat, and mostly cache misses: the largest pass that could be removed, a snapshot's round trip, is 1.6 µs.

- At 14,000/s on the idle machine a signal took about 330 µs: the stores 150, the workers' own threads 105, compilers 40, handlers 12 and the workers' collectors 10. Of the workers' 105, the background replay has 20,
  because each of the three nodes takes 2% of the same six cores. We did not lower that budget, since it would check fewer records.
- Each JVM compiles 2,000 to 2,800 methods with C2, nine tenths of them once. That lasts beyond the first minute, in which the benchmark measures.
- At the peak, the requests in flight survive each young collection. Only a larger young generation helps, and G1 cannot change its size at run time.
- An effect takes six thread handoffs and about 380 µs. Waiting to batch effects would limit a handler with a concurrency of 1.
