# The backlog of a failover

At 70% of peak load, a new leader was ready after 0.65 s, but writes waited 10-15 s ([failover.md](failover.md)). The limit is 2 s.

Unless stated otherwise, a figure is the worst latency of one `scripts/bench failover` run after a pause: three nodes with two cores each, and the
generator on two more, on an 8-core AMD EPYC virtual machine. Four such machines ran side by side, and some lost half a core to CPU steal.
Other work raised their peak from about 55,000 to 85,000 steps/s meanwhile, and the load with it, so **only figures within one row are comparable**.
These runs were not audited. The evidence is CPU time per thread and second, profiles, GC and deoptimization logs, and the client's
slowest call and refusals of each second.

## Causes

| Finding | Change | Effect |
|---|---|---|
| The hottest stream reached its limit of 8,192 queued signals. 100-250 refusals a second made the client shed up to 166,000 other attempts. The slowest write had 13 retries. The worker's collector used 0.25-0.6 cores | `RecoveryQueue` keeps the backlog in the store, ordered by the age that clients report | Over 13 s without it; 3.8 and 4.4 s with it |
| The election order followed the group ID, so one survivor could lead five partitions and the other three. On six nodes, a node's partitions all had the same two followers | `LeaderSuccessors`; groups alternate between the sides of the ring | Four each. On six nodes, three partitions went to three peers. Not timed alone |
| Finding the oldest call scanned the whole backlog ten times a second | An ordered map | 5% of the store's samples |
| Collections that copied the backlog took 80-140 ms, so G1 doubled the store's heap. These machines back memory lazily, and the first touch halved the node's rate for 2 s | Waiting requests move off the heap | Pauses of 20-85 ms; the heap grows by 0-45%. The direct buffers' first touch costs 5% of the samples. No gain in latency was shown |
| All streams were cached, so rehydration had never run. Compilers used 18% of a node for 7 s | A busy worker evicts a few streams | In the first second, compilers used 0.3 cores instead of 0.45-0.5 in one run, but 0.5-0.6 in two others. Not shown in latency |
| A hot stream bypassed the queue, and fell 6.8 s behind in a cold worker, at one 1 MiB append per round trip | No bypass for a call older than 200 ms | No such refusal in the one later trace that was read |
| Flushes had begun to use direct I/O. Reading tails took up to 0.45 cores | Flushes are buffered again | At 60,000/s: 2.0 s instead of 2.7 s in the first 3 s; 3.5 s instead of 5.2 s overall |
| The 10 s limit on waiting for a backlogged leader ran during its catch-up, and groups were paced separately. A cold node got two groups within 0.5 s | The limit starts after the catch-up, and a node is backlogged until it has applied every group | After a kill, on a 32-core machine: 3.7 s to 1.7 s |
| A cold node cannot serve the hottest partition even alone | That group returns last | Not timed alone |
| With those rules, overloaded survivors waited up to 30 s for the returned node to be idle | An overloaded leader starts at once, and compares the two backlogs | The first transfer 5 s after the pause instead of 8-9 s |
| The generator's own heap growth added up to 2 s | Its heap is touched in advance, as in the throughput scenarios | A steadier peak |

## Not adopted

| Option | Result |
|---|---|
| A snapshot after each step of a small stream that was idle for 2 s, so that it has no tail on disk | Reads fell from 0.25-0.45 cores to 0.1-0.2. 2.8 s against 3.2 s, with a 5% lower peak |
| `-Xms1g -XX:+AlwaysPreTouch -XX:GCTimeRatio=2` | 2.4 s at 43,000/s, against 3.8 s. Touching the heap would delay every restart by seconds |
| `-XX:InitialRAMPercentage=6.25` | 3.9 and 4.7 s, against 3.5 s |
| 1,024 permits per core instead of 2,048 | 4.4 s at 50,000/s, against 5.8 s at 54,000/s: within the noise |
| No `BatchLimiter` in the worker | 2.1 s against 3.9 s, once. It stays because the power failure that it also serves was not measured |

Not tried: the state of a small workflow in its stream's head, states on a standby worker, and executing steps without effect to warm a restarted worker.

## Result: the limit is still missed

Build `3386dce`. Each run was audited, with 5-11 million writes and no violation except lateness. A three-node run has one fault, because both
would fill the disk; its three figures are from three machines. The six nodes are separate 2-core machines with a tunnelled network, and had three faults of 3 s in one run.

| Nodes | Peak steps/s | Load | Pause (s) | Kill and restart (s) |
|---|---|---|---|---|
| 3, before; two runs with both faults, not audited | 46,000-57,000 | 70% | 10.1, 11.2 | 5.8, 12.4 |
| 3 | 73,000-84,000 | 70% | 3.1, 4.2, 4.9 | 2.1, 3.1, **22.0** |
| 3 | 71,000-86,000 | 50% | 1.3, 1.7, 2.02 | 1.8, 2.01, 3.8 |
| 6 | 80,000 | 70% | 3.8, 1.8 | 1.7 |

In the 22 s run, the survivors served only 43,000 of 53,000 steps/s until their queues overflowed.

## Ten minutes without faults: no election

| Three machines | Build | Steps/s (70% of peak) | p99 | Worst latency | Leadership changes |
|---|---|---|---|---|---|
| 2 cores | `3386dce` | 35,442 | 179 ms | 616 ms | 0. Its 24,100,635 writes passed the audit |
| 2 cores | `3386dce` | 32,674 | 252 ms | 854 ms | 0 in the nodes' logs |
| 4 cores | Before `RecoveryQueue` | 40,800 | 72 ms | 417 ms | 0 in the logs, but full disks refused writes for part of the last minute. Not audited |

The earlier stall in minute 7 did not recur, so **its cause is unknown, and nothing here is known to fix it**. Nodes now log the reason for each leadership change.

## What remains

- A restarted node needs 2-4 s for its first partition, even at 50%, because compilers take a third of its two cores.
- Two nodes serve about 65-72% of three nodes' peak, and less while they rehydrate and compile. They cannot remove the first 1.5-2 s of backlog.
- Returning a group adds about 1 s, because its old requests then wait for a second rehydration.
- Above about 120,000 queued signals per node (a sixteenth of a 3 GiB heap), the node refuses. Refused requests back off while new ones do not,
  so a 5 s backlog became a worst latency of 16 s, with 22 retries. Shedding by age would let one flooded stream starve the others, so it was not built.

## After the new step path: three changes without a gain

These runs used three nodes of 2 pinned cores on a machine whose other cores and disk ran builds and tests, at 70% of a peak of 85,000 to 119,000 steps/s.
Five runs of the unchanged code gave 1.0, 1.5, **3.9**, 1.1 and 1.1 s for the pause, and 0.7, **2.8**, **5.5**, **4.9** and 1.3 s for the kill.

Cold states no longer matter for small states ([step-path.md](step-path.md)). The limit is capacity: two survivors serve 65 to 75% of the peak of three.
A restarted node needs about 35 s to catch up and warm up, so a deficit of 5% becomes 2 s. After a pause, the survivors also compile again
for 10 to 20% of their time, and their workers' heaps grow into memory that these virtual machines have not backed yet.

| Change | Why we tried it | Pause; kill (s) | Kept |
|---|---|---|---|
| Defer merges of records while the delay is 300 ms or more | Background threads rose from 5% to 12-22% of a node | 5.4; 6.9. The guess was wrong: a profile showed flushes in `write`, and merges at a tenth of that | No |
| Flush records with direct I/O under that condition | That profile | 2.2, 2.9, 3.4, 2.9; 1.6, 1.1, 1.2, 0.9. The alternating runs without it: 2.1, 3.0, 3.5; 1.1, 1.4, 0.9 | No |
| Return partitions from an overloaded leader without the 5 s loss delay | The resumed node was idle for 6 s while its peers were 1.4 s behind | All but the first pair of the previous row, so probably worse | No |

The runs of the last two rows were not audited.
