# What the slowest steps wait for

## Problem

After [rounds](rounds.md), the mix held a p99 of 25 ms to a third of its peak, and counters to 0.75 times the rate of 0.3.0. Nobody had traced the slow requests.

A temporary patch recorded each call's arrival, dispatch, return from the worker and answer, each sync, and each batch in the worker. We joined that with the JVMs' safepoint logs and each
thread's running and waiting time from `/proc/PID/task/TID/schedstat`. Variants alternated every one or two seconds within one cluster, so they share its compiled code and its data.
"Idle" is six server cores of a 32-core virtual machine, with its disk. "Busy" is four server cores at a load average of 80, with data in memory; a signal costs up to twice as much there.

## Where the time goes

Idle, before any change, one trial each, in ms. The limit for a step is about 1.5 ms: a sync of 0.4 ms, and the round trips.

| | p50 | p99 | Queue, p50 and p99 | Worker | Commit | Sync | Slowest 1%: queue, worker, commit |
|---|---|---|---|---|---|---|---|
| Mix, 14,000/s | 10 | 49 | 3.2, 10 | 2.0, 21 | 2.2, 10 | 0.4, 2.4 | 7, 27, 7 |
| Mix, 20,000/s | 14 | 65 | 3.6, 12 | 3.4, 40 | 3.0, 20 | 0.5, 2.9 | 6, 45, 14 |
| Counters, 60,000/s | 18 | 265 | 4.2, 21 | 5.2, 222 | 4.2, 60 | 0.5, 5.9 | 8, 270, 32 |
| Counters, 80,000/s | 25 | 178 | 4.6, 20 | 7.8, 139 | 5.7, 39 | 0.5, 5.2 | 10, 165, 22 |

The servers used 4.4 to 5.1 of their 6 cores. The worker's threads waited for a core 1.1 to 1.5 times as long as they ran, and the collector's 1.4 to 1.7 times.

- **Not the disk, and not the rounds.** The sync and the queue are a small part of a slow request. But the wait for a round, in the client and the node, is about 4 ms of every request, which leaves less for a stall.
- **The mix:** 98 to 100% of the slowest requests were sent during a burst or just after it. At 20,000/s, 91% overlapped a pause. Each worker paused 1.5 times a second for 8 to 41 ms, to do 29 ms of work with six threads.
- **Counters:** the slowest requests waited for a core. Every replica's 10 s flush interval had the same phase, and three replicas reach their size limit together. In the worst episode on the busy machine, eleven
  flush and merge threads used 1.3 s of CPU time, and a worker sent nothing for 155 ms. A busy stream then needs several slow rounds, because it has one append in flight.
- A store's heap stayed at 320 to 500 MB of 3 GB. Its head caches kept that above G1's marking threshold, so cycles followed each other, with a remark pause of 12 ms each.

We did not trace 0.3.0. It has the same flushes and collectors, and a p50 that is 3 ms lower. So the regression is probably those 3 ms, together with the chance that a trial of 1.5 s meets a flush.

## Changes

| Change | Gain by itself |
|---|---|
| Each collector thread is pinned to a core | Busy, the mix at 6,500/s: a worker's mean pause fell from 27 to 18 and 20 ms, and p99 from 56 to 36 and 42. With the slices, on the idle machine: 11 to 10 ms, and 7 to 5 for counters |
| Short slices for the collector and the link, long ones for background work, and niceness for flushes (`ThreadClassifier`, with the row above) | Idle, counters at 75,000/s: the median second's p99 fell from 28 to 21 ms. The mix at 17,000/s: 21 and 24 ms, so no gain. Busy: 7.0% of the mix took over 25 ms before, 5.9% without the niceness, and 1.6% with 10, which scans and marking had too |
| A store's heap has five times its live data (`StoreHeap`) | Idle, counters: 2.7 pauses a second in the three stores at 75,000/s, against 5.7 at 80,000/s on another machine. No fewer for the mix |
| Flushes pause, and each replica's interval has its own phase | Busy, the mix at 6,000/s, four alternating pairs: the busiest half second of flushes used 0.26, 0.22, 0.23 and 0.31 cores, against 0.56, 0.41, 0.31 and 0.40. But p99 was 157, 103, 64 and 117 ms against 61, 105, 55 and 78, and followed the machine's p50 of 11 to 19 ms. So no gain in latency is shown. We kept it because on the idle machine, the variants whose seconds had the most flushes had the worst p99 |

Niceness cannot be undone without a privilege, and new threads inherit it. So compilers, followers and the worker's carriers get none: each must catch up after a failover, when the cores are full.
With niceness 7 on compilers, they were still behind after the warm-up, and the first second at 14,000/s had a p99 of 213 ms, against 57.

## What failed

| Attempt | Result |
|---|---|
| Steps on platform threads (`experiments/platform-step-threads.patch`) | The worker used 155 µs per signal against 157 (busy), and 92 against 91 (three clusters side by side). The tail was no shorter. We had expected the carriers' 0.4 context switches per signal to matter |
| A young generation from 72 MB instead of 150, with a 6 ms target | Idle, the mix at 17,000/s: 3.5 times as many pauses, still of 9 ms. The collector's time doubled, and 11% of the signals took over 25 ms |
| From 30 MB, with a 4 ms target, in stores too | Collapse on a machine that lost a tenth of its CPU time: requests in flight survive each collection. 60 µs per signal for the collector, and a p99 over 1 s |
| ZGC in workers, on that machine | 25 µs more per signal in the worker, and no shorter tail |
| Rounds of at most 3 ms | p50 fell by 2 ms, and the median second's p99 by 1 to 4 ms. The stores used 10 to 18% more CPU time |
| Reporting a late commit to the worker at once, if its stream has more calls | No gain |
| A second step thread after 6 ms instead of 2 | No gain |
| Short slices for carriers, and the worker's output at least every 4 ms | Counters: 2.0% over 25 ms against 3.1%. The mix: 6.7% against 0.9%, in seconds with more flushes. Unproven, so not kept |

Three clusters side by side on 32 cores were useless for the tail again: the host withheld 460 s of CPU time in 290 s.

## Result: the goals are missed, and no gain is shown

Release 0.3.0 and commit dd94df3b alternated on an idle machine: `steps --mix --seconds 10` three times, and `steps --seconds 6` once. Every audit passed.

| | 0.3.0 | Now | Ratio | Before these changes, on another machine | Goal |
|---|---|---|---|---|---|
| Mix at a p99 of 25 ms | 7,734, 8,472, 5,363 | 13,143, 7,879, 10,400 | 1.3 | 1.8 | 5.5 |
| Mix, peak | 30,936, 33,889, 34,330 | 35,050, 36,022, 36,980 | 1.06 | 1.2 | 2.7 |
| Counters at a p99 of 25 ms | 63,244, with a p50 of 5.9 ms | 51,741, with 8.9 ms | **0.82** | 0.75 | 2.7 |
| Counters, peak | 119,049 | 127,364 | 1.07 | 1.1 | 2 |
| The mix's CPU time from 7,700 to 8,800/s, µs | 566 to 712 | 385 to 423 | | 430 | 150 |

The counters' regression remains. The mix's ratios are lower than before. The two builds did not alternate, other changes lie between them, and two slow trials at one rate halve a search's result,
so we cannot tell whether these changes cost anything. One suspicion: flushes that are spread out touch every trial, while synchronized ones spoiled one in four, which the search forgives.
`deploy` was not compared with and without them. Its two runs that had them failed, on a host that withheld 577 and 1,195 s of CPU time.

## What stands in the way

A burst doubles the mix's rate, so its rate at 25 ms stays below half of the peak. The goal of 40,000/s therefore needs a peak above 80,000/s: 75 µs per signal. At 26,000/s on the idle machine, a signal took 188 µs:

| Threads | µs | |
|---|---|---|
| The worker's carriers | 61 | On the busy machine, steps and queries were 56% of their samples, projections 9%, background replay 9%, and parking 8% |
| The loop | 28 | A third is system calls and wakeups |
| Applying, on followers and the leader | 29 | |
| Compilers | 18 | In the third trial. It was 48 in the first, at 14,000/s |
| Client connections | 12 | |
| The log | 9 | |
| Reads and scans | 8 | Head checks, loads and the replay's pages |
| The worker's collector | 5 | 3 kB survive per signal: three quarters of a pause copy them, and a fifth scans cards |
| Others | 18 | Handlers, flushes and the links |

No Java method has 2% of the samples. Priorities only choose who waits, so the remaining factor needs less work in every layer, and states that the collector does not copy.
One batch of effects per round was not built: effects and their handlers are about 5% of the samples, and a round has about one.
