# Counters after 0.4.0

## Problem

Release 0.4.0 held a p99 of 25 ms to 31,900 steps/s on six server cores, and peaked at 102,000. The goals were 2 and 1.5 times those, and a worst step of 250 ms in `deploy`.
**None is met.** One change of under 1% was kept. `deploy` was not run.

"Idle" is commit 6f5d7c1e on a 32-core virtual machine: `steps --peak-only --rate 40000,60000,80000 --seconds 5`, with trials repeated for the variants and without the audit. Only the first two of six runs had a quiet host.
In the others it withheld 5 to 75 s, and CPU time per step was up to twice as high. **So each idle figure is one run.**
"Shared" is four cores of a machine with a load average of 50 to 145, where variants ran side by side as one-node clusters in a closed loop.

## No regression since 0.4.0 was found

Shared, one node, one run each in sequence: 41.0 µs per step for 73c18ab1, and 38.2 for 0.4.0. The unchanged generator's cost differed by more, 11.0 against 9.6.
In the profiles, the largest difference was the kernel's first use of memory, 6.0% against 3.4%. Comparing keys in the head caches had 1 point more, and reading payloads in place 0.7.
The reservations and operation rules do not appear. Disk bytes were 1,375 and 1,494 per step.

## Where the time goes

Idle, in µs per step. The first run was also the first use of the machine's memory. The second had `-XX:G1NewSizePercent=30` in workers, and `-XX:MaxTenuringThreshold=2` in stores.

| Threads | Peak, first run: 88,852/s | Peak, second run: 118,164/s |
|---|---|---|
| The worker's carriers | 16.3 | 13.7 |
| Applying, on followers and the leader | 11.1 | 9.0 |
| Flushes and merges | 10.3 | 4.6 |
| The loop | 7.5 | 6.3 |
| The worker's collector | 5.1 | 1.0 |
| C2 | 2.7 | 3.5 |
| Client connections | 2.4 | 2.1 |
| The log | 1.9 | 1.5 |
| All | 61.5 | 45.6 |

We divided each open-loop trial into windows of 100 ms, and joined them with the safepoints, the log's syncs and the cores' busy time.

| Run and rate | p50, p99, ms | The median window's p99 | Cores busy in windows under 25 ms, and over | Mean of a window's longest pause and sync, over 25 ms |
|---|---|---|---|---|
| First, 40,000/s | 11.4, 41 | 20 | 59%, 72% | 3 and 3 ms |
| First, 60,000/s, four trials | 10.5 to 13.2, 38 to 51 | 19 to 23 | 57 to 68%, 67 to 84% | 3 to 6, and 3 to 4 |
| First, 80,000/s | 14.7, 48 | 30 | 71%, 79% | 3 and 3 |
| Second, 40,000/s | 15.2, 44 | 26 | 61%, 63% | 1 and 3 |
| Second, 60,000/s, two trials | 16.4, 31 and 10.7, 29 | 28 and 21 | 59 and 69%, 61 and 78% | 1 and 4; 8 and 3 |

**An ordinary window already has a p99 of 20 ms or more, with a third of the CPU time idle and no stall.** That hardly changes between 40,000 and 60,000/s.
So removing pauses and flushes cannot reach the goal. A p50 of 11 to 16 ms implies that a round's stages take 7 to 10 ms in sequence, beyond its interval of 5 ms, and the slowest steps wait for nearly two rounds.
We inferred that, and did not time the stages.

One stage is avoidable. The benchmark saturates all three nodes before its trials. In the one shared three-node run whose logs we kept, a node then handed a partition to an equally saturated peer,
and got it back 37 s later. Its streams are cold after a move, and a round's proposals wait for every load, which adds a round trip between the store and the worker for all steps.
The idle runs also spent 2.0 to 2.6 µs per step on reads at 40,000/s. The gain from preventing that move is not measured.

Three shared nodes at 15,000/s, 100 s after their start, spent 42% of their samples in C2's code, 23% in the kernel, 13% in the compilers, and 9% in C1's code or the interpreter.
A step's own code cost twice as much as at the peak, probably because each small batch finds the processor's caches cold.

## Attempts

| Attempt | Result | Kept |
|---|---|---|
| `WriteHasher` reads the arrays in place | Shared, three pairs: 0.49, 0.60 and 0.60% of a node's samples fell to 0.38, 0.31 and 0.33. It hashes the same bytes, which `WriteHasherTest` checks | Yes |
| Prefetching 192 bytes of a head, and the frozen memtables' request IDs | The same pairs: 3.5, 3.6 and 3.2% against 3.2, 3.7 and 3.4 | No |
| Decoding an entry's varints without `CodedInputStream` | 1.5% to 1.2%, in one pair, which is within the spread of unchanged code. A comparison with the library found two kinds of malformed input that they treat differently | No |
| Rounds of at most 3 ms, and 3 ms more if late | Idle, 60,000/s: p50 11.9 and p99 30 ms, between two unchanged trials of 16.4 and 31, and 10.7 and 29 | No |
| At most 2.5 ms, and 0.5 ms more if late | p50 9.7 and p99 77 ms, at 86 µs against 61 to 71. The median window stayed at 21 ms | No |
| A worker's young generation of at least 30% | The collector fell from 2.3 to 0.6 µs (shared, with fewer in flight), and from 5.1 to 1.0 at the idle peak. At 60,000/s, the workers paused 12 to 20 times per trial against 4 to 7. It once [delayed other applications](bugs/large-states-pause-other-applications.md), which we did not measure again | No |
| Default inlining | Shared, after 45 s: 29.8 µs against 37.7 without the compilers, but 2.2 of the difference is the flushes' noise, and the other clusters ended early. Idle but contended: C2 still took 92 µs per step at 40,000/s, against 23 to 40 in the adjacent runs | No |
| `InlineSmallCode=2500` alone; 1,200 with `FreqInlineSize=150` | Shared: 29.8 and 30.0 µs against 31.0. Its cost in a failover was not measured | No |
| The parallel collector | Shared: 35.3 µs against 39.5, of which 1.0 is the flushes' noise. Its full collections are unbounded | No |
| Compact headers with trusted final fields; `prefetchw` for allocations with a pause interval of 1 s | 42.5 and 40.2 µs against 41.6 | No |
| All flushes bypass the page cache, with three collector threads | Idle but contended: flushes were no cheaper, and scans rose from 7 to 13 µs to 21, probably because the background replay then reads from the disk | No |

`experiments/short-rounds-and-young-generation.patch` has the 3 ms rounds and the second run's options.

## What stands in the way

- **At 25 ms:** the length of a round's chain of stages, on cores that are not full. Shorter intervals only add rounds, each with three syncs and over a dozen wakeups.
  The next step is to time each stage, with and without cold streams.
- **At the peak:** 1.5 times needs 39 µs on six cores, and the best run had 45.6. The profile is flat: apart from the collector, context switches and the first use of memory, no function exceeds 3%.
  Default inlining is the one large saving, and it needs compilation to have ended, including after a failover.
