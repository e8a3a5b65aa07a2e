# Paced rounds

## Problem

A node's CPU time did not follow its load. Batches shrank until the cores were full, so 1,560 signals/s of the mix kept four cores busy. Three mechanisms
paced parts of a step without knowing of each other: the linger before the worker's batch, `ProposalPacer`, and a one-core node's fixed wait in its clients.
Read barriers had none. The goal was 5.5 times the mix's rate at a p99 of 25 ms.

## Design

`RoundScheduler` replaces the three, and the worker's link moved to the Raft thread. The workflow simulator runs the scheduler.

| Decision | Reason |
|---|---|
| Applying and syncing stay on other threads | Both wait for disks. Their results wake the loop once, after the thread's last task or 1 ms |
| Followers apply on threads of their own | A tick's worth of their entries would otherwise precede a leader's |
| The interval grows with the square root of the calls | A linear rule is a threshold on the rate: below it nothing is paced, and above it 64 callers who await each response get the longest interval |
| A late round delays the next by at most 5 ms | One slow group, worker or link must not stop the others |
| A round's proposals wait for the loads of its cold streams | A twentieth of the mix's signals start a workflow, so nearly every round would propose twice |
| A barrier rides on the round's entries | Its empty request made each follower answer twice |
| Scans are not paced | Each page of a takeover would wait for a round |

## Measurements

Release 0.3.0 and commit 09efa76a, with the [worker's changes](worker-step-path.md), alternated three times on a quiet machine of 32 cores, one cluster at a time:
`steps --mix --seconds 10` and `steps --seconds 6`. Every audit passed.

| | 0.3.0 | Now | Ratio of medians | Goal |
|---|---|---|---|---|
| Mix at a p99 of 25 ms | 6,350, 7,510, 7,670 | 11,733, 13,267, 13,745 | 1.8 | 5.5 |
| Mix, peak | 25,400, 34,332, 35,064 | 41,723, 35,380, 43,987 | 1.2 | 2.7 |
| Counters at a p99 of 25 ms | 58,014, 74,883, 79,865 | 30,730, 70,286, 56,263 | **0.75** | 2.7 |
| Counters, peak | 97,710, 140,958, 127,784 | 140,482, 124,955, 138,494 | 1.1, within the noise | 2 |
| The mix's CPU time near 8,000/s, µs | 566 to 648, at 7,500 to 8,800/s | 420 and 432 at 8,845/s, in one run | | 150 |

Every goal is missed, and the counters' rate at 25 ms is lower than on 0.3.0. [A later entry](tail-latency.md) traces the slow requests. The trials lasted 1.5 s, so one pause fails a trial, and the run with 30,730 had 25 to 31 ms at 70,000/s.
A step also waits up to 5 ms for its round and 2 ms in the client, which leaves less room for such a pause.

### The first comparison

Release 0.3.0 and this design, with the [worker's changes](worker-step-path.md), alternated three times on 32 cores. Three clusters ran side by side on one disk, which was
a mistake: a neighbor's peak gave a p99 of hundreds of milliseconds at any rate. The host withheld 1,067 s of CPU time in our second run.

| | 0.3.0 | Now | Ratio of medians | Goal |
|---|---|---|---|---|
| Mix at a p99 of 25 ms | 2,311, 2,844, 3,078 | 9,424, 0, 10,165 | 3.3 | 5.5 |
| Mix, peak | 24,663, 30,341, 32,834 | 30,158, 17,476, 32,529 | 1.0 | 2.7 |
| Counters at a p99 of 25 ms | 40,491, 24,580, 5,594 | 55,631, 0, 31,368 | Within the noise | 2.7 |
| Counters, peak | 99,672, 112,370, 59,672 | 89,011, 60,477, 71,701 | 0.7, within the noise | 2 |
| Their CPU time at the peak, µs | 49, 51, 48 | 52, 73, 59 | 1.2 | |
| The mix's CPU time at 8,000/s, µs, one run | 615 | 463 | | 150 |
| An HTTP signal's CPU time, µs, one run | 342 | 248 | 1.9 times Java's 129 | 1.5 times |

We suspected a large regression of the counters. With one cluster at a time, the same build had 124,000, 141,000 and 132,000/s against 111,000, 148,000 and 145,000: 44 µs against 40.
Of the difference, applying had 1.8 µs, the worker 2.3 and the store's compiler 1.1, and the loop and the connections saved 1.2. The rest of the 0.7 was the neighbors.
A closed loop of 1,024 Java calls reached 13,991/s against 73,981 on 0.3.0, in one trial of 6 s with idle cores. We suspect the neighbors' writes, but did not prove it:
alone on three cores, the same loop reached 34,874/s and saturated them.

The changes were not timed one by one on a quiet machine. With `isolation --faults LOOPING_LOGIC,TIMER_BURST` on four cores, the worst steps were 674 and 689 ms, against
710 and 750 ms on 0.3.0. An earlier run beside a build had 2,237 ms.

### Intervals

These ran on three cores of a machine with a load average of about 100, where a wakeup cost 50 to 150 µs. The intervals changed between trials of 4 s on one cluster.

| One-core rule, three nodes | 300 steps/s per node: p50, p99, CPU per step | 3,000 steps/s per node |
|---|---|---|
| 12 ms × √(n − 1), up to 24 ms | 18 ms, 34 ms, 1,200 to 1,480 µs | 25 ms, 44 ms, 133 µs |
| 6 ms, up to 12 | 5 ms, 22 ms, 2,140 µs | 15 ms, 36 and 61 ms, 164 µs |
| 4 ms, up to 24 | 3 ms, 15 ms, 1,990 µs | 25 ms, 45 ms, 130 µs |

So the unit decides the cost at a low rate, and the limit at a high one. The limit follows the peers, because each gets a frame. It was not measured with a dozen peers.
For several cores, limits of 5 and 8 ms differed by less than consecutive trials did, while the JVMs were still compiling. We chose 5 ms, because 8 ms and the
client's 4 ms leave little of 25 ms.

### Flat records were not adopted

`FlatAppendComparison` times what the encoding decides: reading an append, checking and rewriting the head, and copying the record. Protobuf takes 394 to 445 ns,
and fixed offsets 37 to 47 ns. On three replicas that saves 1.2 µs of a counter's 50, not the 35 µs that we had estimated for the mix. The profile agrees:
decoding entries is 0.9% of the mix's samples and 2.8% of the counter's. Validated appends were already read in place, and most of the protobuf
time had been the projection's reads. Applying is mostly cache misses in the indexes of keys and request IDs. A second format was not worth that.

## Wrong guesses

- **Rounds alone barely helped the mix:** 690 µs at 4,000/s against 720. The projection polled in a loop of its own, and took whatever the rounds freed.
- **Reading on while an HTTP request runs** saves two system calls, but broke pipelined requests on a half-closed connection: Netty cannot read again once it has removed the socket from epoll.

## One core with many peers

At 300 steps/s, such a node's time goes to packets, syncs and wakeups, so it now [sends and syncs less](../docs/internals/replication.md#writes-and-reads) while its rounds are long.
Six nodes that each saw one core shared three, and alternated in trials of 5 s. The three rules were not timed separately.

| Per step | Before | Paced |
|---|---|---|
| TCP segments, with the client's | 4.3, 4.1, 4.0 | 2.9, 2.9, 3.0 |
| Context switches of the log's threads | 2.9, 3.6, 3.4 | 1.4, 1.4, 1.5 |
| CPU time, µs | 1,319, 1,251, 1,220 | 1,113, 1,124, 971 |
| p50, ms | 17, 15, 15 | 21, 21, 19 |
| p99, ms | 59, 31, 36 | 45, 42, 46 |

| Decision | Reason |
|---|---|
| The planned successor is never deferred, even if it is slower | With the shorter log it would lose its election to a node without warm caches |
| A follower's sync waits for the tick, not for rounds that are aligned to the cluster's clock | It needs no clock and no timer, and the simulator runs it |
| Several cores are not paced | Forced on for the mix on three nodes, p50 rose from 8 to 11 and 15 ms. CPU time fell by 0 and 11% |

## Request IDs in batches

Filters had 3% of the counters' samples on followers alone. Only an append's first record was prefetched, although a busy stream appends hundreds, and each lookup branched on its
cache miss before the next began. Now 32 records are tested together, layer by layer. The worker's batches are also copied once instead of three times, which had been 0.7%.
Applying then cost 8.8, 9.9 and 8.7 µs per step, against 10.4, 9.3 and 9.8. Those runs did not alternate, so the gain is not proven.

## What limits the mix at 25 ms

Traces of the slow calls on three cores show two causes: the workers' young collections, of 5 to 30 ms once a second, and bursts that meet busy cores. After 30 s of load, C2 still takes
a quarter of the CPU time. Four fifths of a store's share are first compilations, of 1,700 methods, so no loop of deoptimizations is to blame. These variants alternated in one cluster, at about half of its peak.

| Variant | Result | Kept |
|---|---|---|
| A late round delays the next by 0 instead of 5 ms | p99 35 and 74 ms, against 46, 29, 48 and 38 | No |
| Compilers with a slice of 100 ms, or at niceness 10 | Median p99 of five trials 23 and 20 ms, against 28; trials ranged from 14 to 40 | No. Niceness cannot be undone at saturation |
| A unit of 2.5 ms, and rounds of up to 8 ms | 381, 399 and 357 µs against 518, 504 and 476; p50 10 ms against 6; p99 18 to 22 against 15 to 24 | No: too near the 25 ms without a real disk. It is the setting for a low CPU time |

## Callers that time out and retry

`overload --steps --caller-timeout-ms 1000` at first never drained. The client and the node both served the oldest request first, so the worker got only requests
that were about to be given up and repeated. Skipping what cannot finish in time gave recoveries of 21 to over 30 s. We blamed the callers' process, which was half of the truth.
Counting each attempt's failure showed up to 25,000 per second that had expired in the nodes, more than their goodput: the credit allowed a queue of seconds.

| Change, on two server cores and two for the callers | Result |
|---|---|
| None | 18 and 10 s at 1.5 times the peak |
| `DelayLimit`, and failing a call after a quarter of its timeout | Minutes. The benchmark reported 1.4 s, because only new requests succeeded; it now waits for the last retry |
| `DelayLimit`, and the newest call first after one was late | 3.3 s in one run. Another collapsed: the callbacks of 90,000 failures per second filled the event loop, so each retry was late before it could be sent |
| That, and failing late calls in slices of 128 | 21 s at 1.9 times the peak, beside other work. A backlog of 19,000 lasted for 4 s, probably because new calls raised the limit as fast as timeouts lowered it |
| That, with the limit rising a fifth as fast (chosen) | 5.3, 1.5 and 10.6 s. They alternated with runs without any change, on a busy machine: one took 28 s, and two were stopped without a result 80 s after the overload |

A caller whose timeout is only on a future derived from the client's still cannot be recognized.

## What remains

The profile is flat. At the mix's peak on three cores, the workers' threads have 26% of the samples, the compilers 27%, the loop 11%, the workers' collector 11%, applying 10%,
client connections 5%, and the log, flushes and reads 2 to 3% each. No step of the store's path exceeds 2%. So the goals need less code per step in every layer, or a benchmark that runs after compilation has ended.
The cost of a signal over HTTP was not worked on again.
