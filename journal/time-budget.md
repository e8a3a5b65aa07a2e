# Where the time goes in the main job

The main job is the [full schedule](../docs/fleet.md#the-full-schedule): 400 one-core machines, 9M workflows and 120,000 steps/s, through an upgrade,
a takeover, a rollback, an import of 50M rows and the loss of a zone. `fleet report` prints these figures from each machine's samples and log.

## 400 nodes, commit 235f00ab

One run. Times count from the start of the phase. The shares are means over the machines that take part, until 90% of them had finished.

| Phase | Took | Limit | Half | 90% | Last | Computing | Sending | Disk wait | Stolen | Idle |
|---|---|---|---|---|---|---|---|---|---|---|
| A step, without a fault | p50 28 ms, p99 95 ms | 4 and 30 ms | | | 1.4 s | 19% | 22% | 0% | 4% | 55% |
| A step, in the threefold burst | p50 42 ms, p99 586 ms | Not measured | | | 2.1 s | 19% | 28% | 0% | 6% | 47% |
| Takeover, by node | 157 s | 4 s | 27 s | 46 s | 153 s | 31% | 26% | 0% | 4% | 39% |
| Rollback, by node | 4 s | 0.1 s | 1.4 s | 1.5 s | Under 4 s | 18% | 22% | 0% | 5% | 54% |
| Copy, by row | 180 s | 152 s | 103 s | 165 s | 180 s | 21% | 24% | 0% | 6% | 48% |
| Verification, by row | 92 s | 63 s | 35 s | 81 s | 92 s | 22% | 23% | 0% | 5% | 50% |
| Cutover, by bucket | 37 s | Under 1 s | 18 s | 20 s | 21 s | 22% | 25% | 0% | 5% | 49% |
| Restart of a zone until ready, the worst of three | 84 s | 4 s | 32 s | 55 s | 84 s | 66% | 20% | 0% | 4% | 10% |
| A zone killed for 10 s, until ready | 78 s | 14 s | 38 s | 62 s | 78 s | 58% | 16% | 0% | 4% | 22% |

"Computing" is the user time of the store and the worker. "Sending" is their system calls, the interrupts and the network's tunnel, so it includes the CPU time of disk writes.
The ordinary load continues in every phase, so the first row is a part of each.

| Phase | How the limit was counted | What the idle machines waited for | Why the last were last |
|---|---|---|---|
| A step | `bench floor` on the same machines, for 54 s at the same rate. It used 34% of their CPU time, against 41%, and its worst step took 1.07 s | Requests. A step itself waits for the [paced rounds](rounds.md), which trade 24 ms for fewer packets | The host stole 56 to 80% of one machine's CPU time for seconds |
| Takeover | 75M records at 136,000 a core and second are 2.5 s of the idle cores. The largest partition had 564,000, or 4 s. That rate is from another machine | The replay throttle, and after 46 s a few other nodes | **A slower machine:** three times slower, 89% busy, and its worker got 17% of the core for 450,000 records. The next two, at 95 and 92 s, had **more work:** hot streams of 500,000 records |
| Rollback | Three commits in sequence, at the floor's p99 | The command's JVM, which starts in about 1 s | Not traced |
| Copy | The configured 330,000 rows/s | That limit, and 25 s for the deploy and the import's start. The source was 70% busy, the importer 35% | No tail |
| Verification | The source's CPU time, which was 68% busy | The source | No tail, but the feed's lag rose to 22 s in its second half |
| Cutover | Buckets are independent, and each needs a few commits on both sides | **Coordination:** 12 s before the first bucket, and 15 s after the last | No tail among the buckets |
| Restart, kill | A typical node's log: 2 s for the processes, and 2 s for the map, catch-up and releases | Nothing. It compiles for 10 s and warms up for 23 s, so that it [leads with warm code](warm-up.md). The other zones serve meanwhile | **Slower machines,** on which every part took 2.5 times as long |

## Steps above 2 s

The worst step took 7.4 s, and the median client's worst 2.7 s. There were 561 episodes.

| Episodes | Worst | Cause |
|---|---|---|
| 551 | 7.4 s | The host stole about 75% of a load machine's CPU time, and its connections retransmitted hundreds of segments a second. One machine had 536 of them. It lost over half of its time in 491 of 1,545 seconds |
| 10 | 3.1 s | The host stole 63 to 79% of a leader's CPU time, on four machines. Each sent just enough heartbeats to keep leading for 2 to 3 s |

The floor ran after the schedule, and too briefly to meet such a burst, so it excuses none of them. The second kind is Pinlog's to fix in any case, because a follower could have led.

The previous run, on other machines and without two leadership rules, had 28 s and 10 s. Far fewer of these machines were slow, so the two runs do not show what the rules gain.

## What this chose

| Finding | Kind | Work |
|---|---|---|
| The takeover is 40 times its limit. Two thirds of it are tail, and machines idle before that | Tail, and waiting | Repeat a slow leader's replay on its followers, replay a long history once, and open the throttle |
| Leaders with stolen CPU time are the whole miss of 2 s on the servers | Tail | [Hand partitions off at the first sign](slow-machines.md) |
| A load machine spends 200 µs on a step, mostly on its packets | Busy | [Pace the connections](many-connections.md) of a client with many, before 1,000 nodes |
| The cutover is mostly its start and end | Waiting | Not done |
| A restart is 20 times its limit | Busy | None. No step waits for it, and the warm-up is what keeps returning leaders under 2 s |

## 1,000 nodes, commit 3ab91c18

One run after that work, with 30M workflows at 1M steps/s, and [its plot](fleet-1000-latency.svg). No more than 500 machines were available, so 250 machines of four cores each had four pinned nodes of one zone.
Thirty machines of eight cores made the load. The 400-node schedule was not run again.

| Phase | Took | Limit | Half | 90% | Last | Computing | Sending | Disk wait | Stolen | Idle |
|---|---|---|---|---|---|---|---|---|---|---|
| A step, without a fault | p50 110 ms; a typical client's p99 184 ms | 54 and about 200 ms | | | 19 s | 20% | 19% | 0% | 8% | 53% |
| A step, at 3M offered a second | p50 143 ms, p99 4.6 s; 2.79M served | Not measured | | | 11.7 s | 25% | 20% | 0% | 10% | 45% |
| Takeover, by node | 123 s | 2.6 s | 27 s | 45 s | 109 s | 40% | 22% | 0% | 6% | 32% |
| Rollback | 8 s | 0.6 s | Not recorded | | | 20% | 19% | 1% | 11% | 49% |
| A zone killed for 10 s, until ready | 117 s | 14 s | 64 s | 84 s | 117 s | 62% | 16% | 0% | 4% | 18% |

The limits are counted as above: 185M records on the idle 53% of 1,000 cores, and the floor's median client, over 30 s. The floor sends a packet for each step, which overloads the load machines, so it is no lower bound here.

| Finding | Evidence |
|---|---|
| Six of the 30 clients had steps of 4.9 to 81 s at 1M steps/s, so the p99 of all steps was 17 to 74 s. The others' worst stayed under 2.5 s, and the median client's was 1.8 s | The host stole 18 to 56% of those six machines' CPU time on average, and their requests waited before they were sent. The floor did not finish within 75 s on four of them, and on one other |
| The takeover's tail is no shorter in proportion: 90% after 45 s, the last after 109 s. It has 2.5 times the records, with 3.3 times the load on each node | The last nodes were 84% busy, and their partitions of 100,000 records took 95 to 103 s. Why their followers did not finish those sooner was not traced. On 24 nodes with the same load each, it took 40 s |
| Until the 90%, a third of the CPU time is still idle | The throttle follows the latency of appends, which slow followers raise |
| At 3M steps/s, every client waited 5 s or more, for one node | It was 98% busy, had 3.7 s of collections in 10 s, and kept its partitions. The median node was half idle, so placement is the limit |
| 476 nodes called themselves far slower than their peers at some time, and 163 finished no partition's replay | The steal rule fires often on these hosts. No step at 1M/s waited over 2 s for eight or more clients at once; the cost of the moves was not isolated |

## What stands in the way

- **A client on a starved machine.** No server can help it. It is most of the worst figures in both runs.
- **The takeover is 47 times its limit.** Replay gets a small share of a busy node by design, so that steps do not wait. The tail needs idle machines to take a share of a partition's streams, instead of repeating all of them.
- **A restarted node is cold.** It needs 80 s to be ready under load, and still has not compiled the applications' code: the realistic schedule had [steps of 17.5 s](slow-machines.md#what-stands-in-the-way).
