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
| Also from 1.5 s if only one peer has no delay, as the previous rule did | 13 of 600. Not adopted |
| Peers count only after a second without a delay. Only a slow machine transfers all | 1 of 600 |

## A slow follower

While a zone is down, every commit waits for the only follower. On the starved node, the event loop had the same weight as four compilers and the threads that apply entries.
A round trip took 100 to 600 ms, and its leader's elections, acquisitions and commits waited for that. The loops and the log now keep the default priority, and a round trip takes 2 to 60 ms.
That node's state machines lag instead, which no step waits for. On nodes of ordinary speed, alternating both priorities every 6 s changed neither p50 nor p99 at 1,000 steps/s each, and at 10,000 the backlog hid any difference.

## Wrong guesses

- **That stalls of 160 ms identify a throttled node.** A healthy node had five in a row while it compiled, and went on probation. The limit stays at 350 ms.
- **That a long round trip means slow links.** A node's own warm-up caused a probation of 27 s, just when it was the only alternative to the slow node. Steps waited 37 s.
