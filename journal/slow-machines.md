# Machines that are slower than their peers

## Problem

On [400 one-core machines](fleet.md#what-was-slow-at-400-nodes), a few were three times slower than the median, and steps waited up to 28 s for them.
In the next run, all ten episodes above 2 s that a server caused had a leader whose hypervisor withheld 63 to 79% of its CPU time.

Three busy loops on the core of one of four pinned nodes reproduce the first case. The node offered one partition at a delay of 750 ms, its peer ran a standby,
and the partition moved at a delay of 2.3 s. The second followed 3.3 s later, and steps took 4.6 s.

## Evidence

| Signal | Result |
|---|---|
| CPU use | Misleading twice. A takeover's replay keeps every node near 100%, so the lowest recent use now stands in for it. And batches shrink until a core is full: a node at 92% had a delay of 4 ms, and served three times that load at 80% |
| The delay, beside the load that peers serve without one | Chosen for what CPU use cannot show. The slow node had 300 to 500 ms for ten seconds, below every threshold, and its peers 4 to 14 ms |
| Stolen time | Chosen. Nothing reacts in time to a machine that suddenly hardly runs, but such seconds come in long series |
| The speed of a fixed computation | Not tried. [Placement's](gray-failures.md#capacity-and-stored-bytes) sample is the fastest, so it misses stolen time |

Predictors on 729 s of the samples of 400 machines, which had 226 seconds with 68% or more stolen. A second is covered if its machine had been marked for 3 s.

| Mark from, by the mean of | Stays for | Covered | Share of machines marked | New marks |
|---|---|---|---|---|
| 50%, 1 s | 60 s | 213 | 8.3% | 326 |
| 45%, 1.5 s | 30 s | 200 | 4.4% | 307 |
| **45%, 1.5 s** | **60 s below 25%** | 208 | 8.6% | 243 |
| 40%, 1.5 s | 60 s below 25% | 213 | 11.6% | 354 |
| 40%, 4 s | 60 s below 25% | 195 | 7.8% | 242 |

The chosen one had marked the leaders of all ten episodes, 6 s before at the latest. That is a calculation from their samples, without the condition on their peers.
Its price is about two planned moves a second among 400 such machines.

## Shedding without thrashing

Each row counts the seeds of `scripts/simulate --load` that fail, nearly all by `NO_THRASHING` in a saturated cluster. The limits are unchanged.

| Rule | Failed |
|---|---|
| A saturated node with a growing delay transfers every partition that fits a peer | 6 of 200. At the start of a burst, the peers' reports are a second old, and they are about to saturate too |
| It waits a second for those reports, unless it is known to be slower | 3 of 200 |
| It transfers a third, unless it has proved slower | 3 of 200. The backlog moved with the partition, and its target shed everything in turn |
| An inherited backlog does not count | 1 of 200 |
| Also the evidence of delays, and of stolen time | 2 of 400. In one, a slow node never took back a partition that overloaded its peer |
| Also from 1.5 s if only one peer has no delay, without any proof that it is faster | 13 of 600. Not adopted |
| Peers count only after a second without a delay. Only a slow machine transfers all | 1 of 600. Peers that had shed their partitions made a healthy node seem busier |
| CPU use is compared only at similar loads | 0 of 800 |
| The [previous rule](leadership-standby.md#a-slow-node-among-busy-peers) stays, for a single peer without a delay | 0 of 800 |

## A slow follower

While a zone is down, every commit waits for the only follower. On the starved node, the event loop had the same weight as four compilers and the threads that apply entries.
A round trip took 100 to 600 ms, and its leader's elections, acquisitions and commits waited for that. The loops and the log now keep the default priority. A round trip then mostly takes 2 to 60 ms, and up to 360 ms in a burst. Those runs did not alternate.
Commits still took 300 to 490 ms while that node was the only follower and led two partitions.
That node's state machines lag instead, which no step waits for. On nodes of ordinary speed, alternating both priorities every 6 s changed neither p50 nor p99 at 1,000 steps/s each, and at 10,000 the backlog hid any difference.

## Results

`scripts/fleet local --nodes 4 --first-core 0 --partitions 8 --streams 40000 --rate 4000 --phases steady:15,rate=12000:8,rate=4000:2`, on five cores of a machine with a load average of about 75.
Three busy loops start on one node's core 3 s into the first phase. The builds alternated, and differ by other changes too. Every audit passed.

| Build | Worst step before the burst, s | From the burst on, s |
|---|---|---|
| dc271088 | 1.1, 1.6, 1.7 | **7.0, 8.2, 5.7** |
| c3f8efaf | **3.0**, 0.7, 0.6 | 0.3, 1.2, 1.9 |

In the run with 3.0 s, the node shed one partition and then stalled, so the second left 1.9 s later. In the run with 1.2 s, it had shed one partition while the streams were created, before the loops started.
With a takeover, a zone's restart and a kill after the burst, 2819ed57 stayed within 0.4 s in those three phases, and 1.7 s in the burst. Builds on the way to it had up to 6.5 s.

On 96 machines, 2819ed57 marked nodes for stolen time and for saturation. Through a takeover and a rollback, the worst step took 1.85 s. No run without the rules was made there.
Six healthy nodes were marked while they compiled after their start, so the evidence of CPU use now needs 30 s instead of 10. One such move, to another node that had just restarted, cost 2.5 s.

## Three nodes

`scripts/bench failover --node-cores 1 --heap 1g --streams 30000 --survivor-seconds 0` failed twice at c3f8efaf, on the same five cores. The pause cost 3.5 s with seed 124406720, and 2.1 s in a run whose audit our time limit ended.
In both, a node without any injected fault had been marked as slow 5 to 9 s earlier, at 70% of the peak, so one survivor led nearly everything:

```
07:32:56.567 node-2 This node is far slower than its peers: ... 99% of its CPU time, 0% is stolen, and its delay is 500 ms
07:33:01.110 Fault 1: PAUSE_NODE, target node-3
```

The evidence of delays and CPU use now needs three peers. One more run of that seed passed, with 0.9 s for the pause and 0.4 s for the kill, but its peak was 19,937 steps/s instead of 26,752, so it proves little.
The same mistake remains possible among more nodes, where it costs a smaller share of the capacity.

## Slow links

`scripts/bench faults --kinds SLOW_NODE,SLOW_LINKS --faults 8 --small-jvms --heap 768m --no-import --seed 20270110`, on the same five cores. Both runs failed P6, and lost nothing.

| Build | `SLOW_LINKS` | `SLOW_NODE` |
|---|---|---|
| 2819ed57 | **2,983 ms**, 5.8 s into a delay of 240 ms each way | 1,394 ms |
| c3f8efaf | **2,853 ms**, 1.9 s into a delay of 222 ms | **2,050 ms**, 1.8 s into pauses of 184 ms |

In the first, a rollback reached the slow leader just as that noticed its links:

```
07:05:19.557 Avoiding leadership: ... A round trip to its fastest peer takes 482 ms
07:05:19.673 Acquired counter generation 7 in partition 16     (another leader)
07:05:21.373 Acquired counter generation 7 in partition 11     (the slow leader)
```

The acquisition took three and a half round trips, and the write's load, commit and own trip explain the rest. A node with round trips of 300 ms now leaves after three samples instead of five, and without standbys.
That shortens the exposure from about 7 s to 3 s, by calculation, but the second run's waits began within it. They were not traced.

## What stands in the way

[Later work](starved-leaders.md) addresses the first and the third of these, and narrows the rule for stolen time.

- **Slow links.** A handoff needs fewer round trips, or leadership must leave within a second. The latter would also move partitions at every brief delay.
- **A node that is only somewhat slower.** After shedding one of three partitions, it serves 67% of its peers' load, which is no proof. It keeps the rest until its delay reaches 750 ms.
- **A starved node reports late.** Its own loop ran only every 400 to 650 ms, and its delay read 500 ms while clients had waited for 1 to 2 s, because requests in its sockets are not counted. Followers would have to judge their leader.
- **Cold application code.** In the realistic schedule on 24 machines, at 945b2bf9, restarted nodes had loaded all releases, and then took three partitions back within 3 to 10 s. They stayed at 98% for over a minute:
  35 to 40% in the store and 25 to 30% in the worker, against 20 and 10% on their peers, beside two new handler processes. Steps took up to 17.5 s. Two such nodes shed nothing, so their own delay did not show those waits; the reason was not found.

## Wrong guesses

- **That stalls of 160 ms identify a throttled node.** A healthy node had five in a row while it compiled, and went on probation. The limit stays at 350 ms.
- **That a long round trip means slow links.** A node's own warm-up caused a probation of 27 s, just when it was the only alternative to the slow node. Steps waited 37 s.
- **That pools could always lower their own priority on one core.** `pinlog optimize` lowers no other thread, so its replay starved.
