# Leaders that are starved or badly connected

## Problem

On [400 machines](time-budget.md#steps-above-2-s), every miss that a server caused had a leader that had lost 63 to 79% of its CPU time, and still sent heartbeats.
The rule for stalls needed two of 350 ms, and the rules for a delay shed a part of the partitions at a time. Slow links took three samples a second apart.

With a leader stopped for 200 of every 240 ms, at 15,000 steps/s on three one-core nodes, the time went as follows.

| Phase | Before | After | Limit |
|---|---|---|---|
| Until the node decides to leave | 3.6 s | 0.7 to 1.0 s, at 12,000 steps/s | 0.45 s: two stalls, since one proves nothing |
| Until its transfers start | 0.3 to 0.5 s | 0.01 to 0.45 s | The same period of running |
| Until the successors have acquired | 0.04 to 0.26 s | 0.08 s | Two syncs |
| Until the last waiting step is answered | About 2 s more | 0.5 s, or 2.5 s of draining on cold survivors | One step |

## Design

| Option | Outcome |
|---|---|
| Leave on a delay alone | Rejected. A delay moves with its partition, which is why the [rules for it](slow-machines.md#shedding-without-thrashing) need so many guards |
| Followers judge the gaps between heartbeats | Not built. They would know about 0.2 s sooner, but only the leader can bring a paced follower's log up to date, and a successor that loses its election costs a timeout |
| **The node measures what it does not get** | Chosen. The time that its loop is stopped, the time that others have its cores, and the round trip of a probe. No application can raise these, so all partitions may leave at once |

`StarvationDetector` replaces both rules that counted stalls. Three more changes shorten the rest. None was timed alone.

- The policy starts the transfers itself. Raft did so at its next heartbeat, which in one trace came a whole stall of 480 ms later.
- A leader that must leave sends `TimeoutNow` behind its last entries, without waiting for their acknowledgement. That is safe because the target still needs a majority, and voters compare logs.
  Followers also count as caught up over round trips above 300 ms, where their reports had been too old.
- A client takes its sent calls from a former leader after 100 ms. These are the abandoned attempts that a silent node already causes, so request IDs make them safe.

## Results

Three pinned one-core nodes with 8 partitions, 20,000 counters and 12,000 steps/s, on a shared machine, without the JVM cache and without an audit. The builds alternated.
A run applies the three faults to one node each, for 6 s. The figures are the worst steps, in seconds.

| Build | Stopped 200 of 240 ms | Eight busy loops | Stopped 400 of 500 ms |
|---|---|---|---|
| 2bbaba23 | 1.5, 1.0 | 0.8, 0.9 | 1.1, 1.1 |
| 73c18ab1 | 3.6, 5.5 | 3.5, 5.5 | 3.5, 9.9 |

Only the first column compares equal states. 73c18ab1 had not rebalanced 35 s after the first fault, and its 9.9 s began with a backlog of 7 s. Other runs of it had 2.5 s with the loops at 15,000 steps/s, and 0.9 s in the last case at 4,000.
Three busy loops caused no wait of 150 ms at 4,000 steps/s, since the node's own threads outnumber them.

`fleet bench faults --kinds SLOW_NODE,SLOW_LINKS --faults 8 --small-jvms --heap 768m --no-import`, audited, with five nodes on four cores:

| Build | Seed | `SLOW_LINKS` | `SLOW_NODE` |
|---|---|---|---|
| 07d27087, see below | 20270110 | **4,053 ms** | **2,377 ms** |
| 523d8889 | 20270110 | 1,782 ms | 949 ms |
| 73c18ab1 | 20270110 | **2,679 ms** | **2,079 ms** |
| 2bbaba23 | 7031 | 1,537 ms | 1,711 ms |

## Stolen time

In 306,000 seconds of samples from 400 machines at 73c18ab1, 431 of 455 marks as a slow machine were for stolen time. They caused 1,285 moves, and as many returns. Neighbors led up to eight partitions,
and saturated leaders kept theirs for 10 s beside an idle, marked voter. That rule was wide because nothing reacted in time. These figures are calculated from the samples, without the condition on peers:

| Mark from | Stays for | Share of machines marked | New marks | Covered, of 253 seconds with 68% or more |
|---|---|---|---|---|
| 45% | 60 s below 25% | 15.9% | 374 | 220 |
| 45% | 15 s below 45% | 4.5% | 556 | 203 |
| **55%** | **15 s below 45%** | 1.6% | 144 | 155 |
| 65% | 15 s below 55% | 0.3% | 31 | 80 |

The other seconds now depend on the detector, which has not run on such machines yet. A marked node below 70% CPU use is now a target of urgent shedding, after the unmarked ones and before one that is warming up.
Ranking it among the unmarked ones by its CPU use failed `NO_THRASHING` in seeds 14 and 90 of 250, and is reverted.

## Wrong guesses

- **That a late loop means a stopped process.** On shared, saturated cores, four of five nodes called themselves starved within 1.5 s, each against its peers' reports of a moment before.
  That is the first row above. A loop that is runnable on busy cores no longer counts, and peers report their recent peak.
- **That a healthy peer loses little.** On the fleet's machines, the hypervisor and the network's tunnel always take 30%. Peers are compared by ratio.
- **That the former leader's backlog was the whole tail.** At 15,000 steps/s, steps still took 2.0 and 3.5 s after the client had stopped waiting for it. Both survivors were at 100%, and a plain pause cost 1.5 s.

## What stands in the way

- **Cold survivors.** A starved leader costs a failover, and about 0.4 s more. If the survivors cannot drain that backlog, the limit is missed.
- **Slow links.** At 480 ms, the probe, its confirmation and the transfer take 1.4 s.
- **A shortage below 55%, or one that the peers share,** is left to the rules for a delay. A slow, saturated leader still sheds only from 600 ms.
- **Peers of earlier releases** neither answer probes nor report a shortage, so only stalls are detected quickly during an upgrade.
