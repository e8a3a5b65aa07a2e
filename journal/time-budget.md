# Where the time goes in the main job

The main job is the [full schedule](../docs/fleet.md#the-full-schedule): 400 one-core machines, 9M workflows and 120,000 steps/s, through an upgrade,
a takeover, a rollback, an import of 50M rows and the loss of a zone. `fleet report` prints these figures from each machine's samples and log.

## 400 nodes at level 5, before and after

One run each of 73c18ab1 and of 4531a9ad, upgrading from 0.4.0, with 180 s for the takeover and 300 s for the import. **The machines differed, and the builds did not alternate.**
The first set had a group whose three replicas were on two very slow machines and one with much stolen time. Without a fault, both sets had 6 to 7% stolen and were half idle.
Neither run had a violation in 197M writes, or in 53M imported rows and changes. The columns and limits are those of the next section.

| Phase | Build | Took | Limit | Half | 90% | Last | Computing | Sending | Stolen | Idle |
|---|---|---|---|---|---|---|---|---|---|---|
| A step, without a fault | Before | p50 39 ms, p99 247 ms | 7 and 42 ms | | | 1.9 s | 19% | 21% | 6% | 54% |
| | After | p50 41 ms, p99 211 ms | 6 and 87 ms | | | 0.8 s | 20% | 23% | 7% | 50% |
| Takeover, by node | Before | 316 s | 4 s | 28 s | 41 s | About 300 s | 37% | 26% | 7% | 29% |
| | After | **34 s** | 4 s | 18 s | 22 s | 28 s | 40% | 29% | 7% | 24% |
| Restart of a zone until ready, the worst of three | Before | Over 108 s | 4 s | 47 s | 64 s | Two nodes were not ready | 65% | 20% | 6% | 9% |
| | After | **78 s** | 4 s | 21 s | 48 s | 78 s | 61% | 22% | 6% | 11% |
| A zone killed for 10 s, until ready | Before | Over 113 s | 14 s | 49 s | 71 s | One node was not ready | 58% | 18% | 5% | 19% |
| | After | 75 s | 14 s | 28 s | 54 s | 75 s | 52% | 18% | 5% | 25% |

Disk waits were 0% throughout. A step's limit is the floor at 5 steps/s per node, beside the load: for the last 296 s of the first run, and for all of the second.

| | Before | After | Goal |
|---|---|---|---|
| Worst step | 6.0 s | **4.1 s** | Under 2 s |
| The floor's worst step | 0.67 s | 1.2 s | |
| Episodes above 2 s | 63, in nine phases | 22, at four moments | |
| Worst step in the takeover phase; p99 | 2.4 s; 243 ms | 1.9 s; 221 ms | |
| Rollback command | 17 s, during the import | 7 s | |
| Cutover; longest that a claim was unwritable | 44 s; 1.2 s | 35 s; 0.8 s | |
| Planned leadership moves in the whole run | 8,603 | 8,137 | |

**All three goals are missed:** 2 s, a takeover in 30 s, and a restart in 20 s.

| Why the last were last | Before | After |
|---|---|---|
| Takeover | Two partitions had a leader that its steps alone saturated. Their idle follower led nothing, and so got no job. A move of leadership then discarded the progress | [Shared replay](takeover-tail.md#shares-and-followers-that-lead-nothing). The last nodes were 88 to 91% busy, with 10 to 19% stolen. The command ends 6 s after the last of them |
| Restart | The scratch cluster, and 28 s of precompilation on the slowest machines | [Most nodes skip the scratch cluster](restart-cost.md). 71 starts in the last four phases did not, of about 530. The last nodes were 95% busy for over a minute |

Each of the four moments had a zone down or just restarted, and a second replica on a machine that lost over half of its CPU time to the host:

| Phase | Worst | What the report shows |
|---|---|---|
| The first zone's upgrade | 3.1 s | A replica on 0.4.0 lost 68%, and its sampler stalled for 2.5 s |
| `restart=0` | 2.9 s | The leader lost 53%, and handed over to the restarted node, which was 98% busy. **The third voter was 22% busy** |
| `restart=2` | 2.7 s | One of the two live replicas lost 59%. Leadership moved to it and back within 0.2 s |
| `kill=0` | 4.1 s | The leader was healthy. One follower lost 77%, and the other had just restarted and was 98% busy. The leader was elected twice more. The floor waited 1.0 s for that first follower |

The floor never waited over 1.2 s, so it excuses none of them. But its groups always had three running replicas.

### The realistic schedule on 24 nodes

Each node had 5,000 counters and 17,500 workflows of the mix, in four applications. Both runs were audited to the end. The nodes were about 60% busy without a fault.

| Worst step | 73c18ab1, 260 releases | 4531a9ad, 1,040 releases |
|---|---|---|
| While the releases were deployed, and until the first phase | 2.3 s | 6.9 s |
| Takeover and rollback | 0.8 s | 1.1 s |
| A lost node | 4.9 s | 3.0 s |
| Power failure of a zone; half of it ready after | 14.3 s; 76 s | 4.3 s; 94 s |
| The next zone's restart, and the backlog | **135 s** | **152 s, and about 10,700 calls failed** |

**The last phase collapsed in both runs.** The zone that had lost its power was still 98% busy when the next one stopped. Once steps passed 1 s, the [HTTP callers' retries](http-retries.md) saturated every node.

The first run had no violation in 6.6M writes. The second lost none of 9.5M. Its described failures are all HTTP calls that were still unanswered at their deadline.
Each of its four projections also exceeded the sum of the acknowledged amounts, which the audit counts as `WRONG_STATE`. The excess equals 2,017, 2,484, 2,784 and 2,346 mean amounts, against 2,034, 2,483, 2,756 and 2,334 failed calls, with a standard deviation of 24.
So those calls were stored, as their error allows. That is a statistical match: the audit did not yet compare a projection with the stored records.

With 1,040 releases, the machines' 4 GiB were nearly full by the audit: one had 1,773 MiB in its worker, 976 in its store and 200 in each of four handler processes. One worker was killed then, with status 137.

## One machine, against 0.4.0

Release 0.4.0 and a build of 0.5.0 alternated three times on an idle 32-core virtual machine. Every run passed its audit. **No gain is shown, and every goal is missed.**

| `steps --mix --runs 1 --seconds 10`, and `steps --only PINLOG --runs 1 --seconds 6` | 249ee94a | 3cee13af | Ratio of medians | Goal |
|---|---|---|---|---|
| CPU time that the host withheld, s | 0.4; 0.9; 197 | 1.5; 0.7; 45 | | |
| Mix at a p99 of 25 ms | 13,513; 11,597; 9,827 | 13,239; 15,650; 9,786 | 1.14 | 2 |
| Mix, peak | 43,244; 41,239; 39,309 | 35,305; 50,083; **22,369** | **0.86** | 1.5 |
| Its CPU time, µs | 138; 142; 152 | 166; 119; **263** | 1.17 | |
| Work left after it, s | 13.9; 7.6; 12.1 | 9.3; 10.6; 16.6 | | |
| Counters at a p99 of 25 ms | 49,886; 63,811; 29,958 | 61,776; 57,793; 40,984 | 1.16 | 2 |
| Counters, peak | 106,424; 120,117; 79,889 | 131,791; 97,336; 87,435 | 0.91 | 1.5 |
| Its CPU time, µs | 49; 49; 70 | 45; 60; 63 | 1.22 | |

The mix's peak varies far more than that of 0.4.0, and its median is below that release's range. [Runs on busy cores](mix-speed.md#changes) also had twice the cost. So a regression is possible, and its cause is unknown.

| `deploy --seconds 5` | 249ee94a | 2337c2d2 | Goal |
|---|---|---|---|
| Withheld, s | 9; 41; 3 | 10; 30; 14 | |
| Worst step before the takeover, with the warm-up, ms | 220; 119; 107 | 112; **1,206**; **582** | |
| Worst step from the takeover on, ms | 1,584; 1,015; 855 | 924; 1,227; 891 | 250 |
| p99 from the takeover on, ms | 1,153; 516; 547 | 539; 827; 484 | |
| Takeover, s | 50; 42; 44 | 44; 49; 45 | |

Nothing was changed for this scenario. The two slow warm-ups were not traced.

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
- **A second slow replica while a zone is cold.** Every commit then waits for a starved or a compiling follower, and leadership has nowhere better to go. One of the four cases did have an idle voter.
- **The takeover is 8 times its limit.** Half of the nodes need 18 s, on cores that are three quarters busy, and [several seconds pass before any job starts](takeover-tail.md#what-stands-in-the-way).
- **A restart is compilation.** [Precompiling takes two thirds](restart-cost.md#what-stands-in-the-way) of a typical one. With the mix, a node stays saturated for over two minutes.
- **Throughput.** The profiles of [counters](counter-speed.md) and of [the mix](mix-speed.md) are flat.
