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

Every goal is missed, and a counter at the peak probably costs more than before. In a profile, the filters of request IDs had 4% of its samples, and the lookup of stored refusals 2%.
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

## Callers that time out and retry

`overload --steps --factor 1.7 --caller-timeout-ms 1000` never drained. The client and the node both served the oldest request first, so the worker got only requests
that were about to be given up and repeated. Newest-first would starve a closed loop of 16,384 calls, so both queues now skip only what cannot finish in time.
On four busy cores, three runs then drained. Latency was normal again after 28 s, not within the limit of 30 s, and after 21 s, with a goodput of 55%, 70% and 44%.
Only the last skipped the late calls of a busy slot, whose backlog had been too small to count. The generator never reached its rate, so the callers' process is probably the limit.
A caller whose timeout is only on its own future still cannot be recognized.

## What remains

The profile of the mix is flat. At its peak on three cores, before projections were fed from commits, the worker's threads had 25% of the samples, the compilers 18%
after a minute, the loop 12%, applying 10%, the worker's collector 8%, client connections 6%, and the log and flushes 4% each. A round still takes about 30 context switches on three nodes.
Each node syncs once for its own round and once for each peer's. Not built:

- **Rounds aligned to the cluster's clock**, so that a follower syncs once for all its leaders. This should matter most on one core.
- **Sending to the second follower lazily.** It halves the frames, but a pause of the first would no longer be hidden.
