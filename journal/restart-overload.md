# A zone stops while another is still cold

## Problem

In the [realistic schedule](../docs/fleet.md#the-realistic-schedule) on 24 one-core machines, stopping a zone 130 s after another had returned cost 52 to 152 s in four runs of four.

**Two warm zones carry the load.** Warm nodes were 55 to 61% busy, and 62 to 75% while a zone was down. In the last two runs, the cluster as a whole never collapsed: the median step stayed below 120 ms. Two or three partitions waited, on one cold or slow node:

| Run | What happened |
|---|---|
| 52 s | A node with a delay of 3.3 s gave two partitions to a peer whose worker had been running for 2 s. That peer kept them for 40 s, with a delay of up to 22 s. Their other voters were 45 to 67% busy |
| 78 s | A warm node got four more partitions within 5 s, and shed three to a cold one. That node's delay grew to 44 s. The warm one was mostly 69 to 79% busy, and the third voter ran its warm-up for a minute |

No rule moved them. `UrgentShedding` ignores an inherited backlog and any delay above 5 s, and offers skip a peer that has shed a partition in the last 1 to 60 minutes.

## Where a restarted core goes

Three nodes have one pinned core each, with the fleet's load for each node: 900 steps/s, 260 releases in four applications, and 5% HTTP callers. A real-time thread in each store used a set multiple of what its core's other threads used, which emulates a slower core.
Other work on the machine changed a core's speed by a factor of 2 or more within minutes. Shares are from each thread's scheduler statistics, with a core that was slowed by 40%.

| Phase | Duration | Shares of the core |
|---|---|---|
| Precompilation | 14 s | C1 50 to 73% |
| Catch-up, and loading releases | 24 s | Following 45%, compilers 20 to 30% |
| Scratch cluster | 58 s | Its load about half, following 25%, C2 12% |
| Leading one or two partitions | Minutes | Worker's steps 19%, the store's loop 14% and I/O 10%, C2 12%. Four handler processes take 7 to 24% for 50 s |

A warm store and its worker had each used 20 s of C2, and a restarted pair 9 and 8 s after three minutes. At niceness 6, each compiler gets 5 to 7% of a full core, so the rest takes minutes. Meanwhile 40 to 45% of the samples in Java code are not in C2's code.
Release loading, background replay, projections and snapshots are not the cause.

Stopping the only warm node then reproduced the overload: two cold nodes served 550 of 750 mixed steps/s, and steps took 38 s. **The worker's step thread had 20% of the core,** which is its fair share, and the I/O thread as much, against 10% before.
Every HTTP call that waits repeats itself each second on a new connection.

## Change

`BacklogShedding` moves one partition at a time off a leader whose delay is above 5 s and has grown for 4 s. The target is a voter with a delay below 1.5 s and spare CPU time now, whatever its backoff, or else one that is warming up and leads nothing.
It is an ordinary transfer to a caught-up voter, so it cannot affect an answer.

**No run has shown its gain.** It follows from the two runs' logs, and `BacklogSheddingTest` shows the mechanism. In one local run with a voter down and the overloaded core slowed 4.5-fold, an earlier version moved one partition at a delay of 8 s, and then none for 19 s.
Steps took 48 s. That version needed a target with a delay below 300 ms, although the target's commits wait for the overloaded node, which is the probable cause. It cannot help if the remaining voters together lack the CPU time.

Closed loops made the first versions thrash in `scripts/simulate --load`:

| Rule | Failed seeds |
|---|---|
| From 1.5 s, if the delay has not fallen by a fifth in 2 s | 4 of about 90 |
| From 3 s, if it has grown for 2 s | 1 of 130 |
| The same, for 4 s | 2 of about 260 |
| From 5 s | 1 of 600 |
| Only within a minute of a voter's outage or warm-up (chosen) | 1 of 1,000. Seed 997 fails in the same way without the rule |

## On 24 machines

Two clusters ran the schedule side by side, twice, with 260 releases, at 89f35293. Each run acknowledged 6.4 to 6.9M writes, and passed every audit. The table has each phase's worst step, in seconds.

| Run | Takeover | Lost node | Power failure | Next zone's restart; its p99 | Moves by this rule |
|---|---|---|---|---|---|
| First cluster | 2.2 | 1.9 | 4.3 | 19; 1.1 | 0 |
| Second cluster, with the worker's higher priority | 1.7 | 4.0 | 5.9 | **96**; 17 | 3 |
| First cluster again | 1.9 | 1.6 | 12 | 13; 0.8 | 0 |
| Second cluster, without the patch | 1.3 | **44** | 16 | 16; 0.5 | 1 |

**The overload is not fixed.** The restart cost 13 to 19 s instead of 52 to 152 s, but the rule acted once in those three runs, so that is not its gain. The earlier runs had other machines.
The power failure cost more than their 3.5 to 6.5 s. Elections took under 0.2 s in its two worst episodes, whose new leaders were over 90% busy.
The 44 s began as the lost node's replicas were rebuilt: two leaders were at 97%, with 17% stolen and up to 5.6 s of collections. The priority patch had the worst restart, so it stays out.

What stands in the way is CPU time. Warm nodes are 65% busy, of which 23 points are interrupts and other processes, and a restarted node needs 65 to 113 s until it is ready.

## Not adopted

| Attempt | Result |
|---|---|
| The worker's priority 5 above the store's loops ([patch](../experiments/worker-priority.patch)) | **The only gain in throughput.** Under a backlog, `renice` alternated the step thread between 0 and -5 every 4 s. It served more in eight of nine pairs, with means of 818 and 641 steps/s. The patch lowers the other threads instead, which needs no privileges, and [did worse](#on-24-machines) in one run. It would also weaken [a slow follower](slow-machines.md#a-slow-follower) against other processes, and against a takeover's replay |
| The I/O thread at niceness 6 | 748 against 655 steps/s, in four pairs |
| Forwarded requests take turns with the backlog, in the window and in the step executor ([patch](../experiments/forwarded-request-priority.patch)) | No gain. With a backlog held at 3 s, an HTTP signal's median was 1.3 s, against 1.1 and 2.4 s without. Where it still waits was not found. The slowest request took 27 to 29 s in all three, which is the whole overload |
| That, and [new connections first](http-retries.md) | 1.4 and 2.2 s, and the same slowest request |
| Starting the handler processes during the warm-up ([patch](../experiments/handler-preloading.patch)) | No gain. In two restarts they still took 10 to 22% for the first 20 to 30 s of leadership, against 14 to 19% in one without. They get little CPU time beside the scratch cluster, and compile only once effects run |
| A stop permit that waits for spare CPU time | Not built. The schedule sends SIGTERM without a permit |

Two episodes in which no HTTP call succeeded for minutes prove nothing, because the load generators had saturated their own cores.

## Memory

Nothing unbounded was found in the worker. With 260 releases it had 945 MB resident, of which 536 MB were heap, 103 MB the JVM cache, 35 MB compiled code and 27 MB metaspace.
The files of 1,040 releases add 0.4 GiB to a full heap of 1 GiB, which explains the 1.7 GiB. Each handler process took 160 to 210 MB. So the limits in the sizing guide add up to more than 4 GiB with four of them. Mapping the stored JARs instead of copying them was not tried.
