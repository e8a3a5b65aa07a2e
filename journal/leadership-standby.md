# A standby before each planned move

## The problem

The [policy](leadership-policy.md) tested a target by giving it live traffic, and undid the move if that failed. On 24 one-core machines, rolling restarts
cost 2.1 to 7.8 s, and a slow node cost 3.4 s without any fault. Under saturation, leaderships moved 267 times in three minutes ([fleet](fleet.md)).

## The design

The leader offers, the target follows the partition as a standby, and it requests the partition once it has kept up. That one protocol replaces the separate rules for returns,
shedding, their undo, shutdowns and replica moves.

| Option | Result |
|---|---|
| Reuse the [takeover's standby](standby.md) | Not possible: local steps drive it, and a follower has none. The two share `HistoryReplayer` |
| **Read the local replica's changes, as a subscription does** | Chosen. Each record names its release, so the standby needs no ownership |
| Put its states in the stream cache | Not built. Only a stream's own operation may change an entry there. A load instead takes the state from a separate cache, and checks it against the stored head |
| Load every stream that changes | Not built. A round loads at most 128, the busiest first. Large states still hold back the move, and small ones gain nothing |

Its gain by itself, in one JVM with an in-memory store, on a shared 32-core machine: a new owner executes one step on each of 100 streams, whose states have 2,000 items.
The runs alternate.

| | Time in ms | CPU time in s | Records replayed |
|---|---|---|---|
| Without a standby | 501, 631, 708, 575 | 5.0, 5.8, 7.4, 6.6 | About 7,900 |
| With it | 137, 46, 73, 48 | 1.5, 0.3, 0.6, 0.5 | 100 |

For counters it saves next to nothing. There it is a measurement: a node that could not lead three partitions lagged by 1 to 2.6 s, and warm ones mostly by 0.1 to 0.3 s.

## Runs on 24 one-core machines

`scripts/fleet` at 300 steps/s per node with six hot streams, always on the same machines, and without `pinlog optimize`. One of them was much slower than the rest:
with cold code, following alone took 83% of its core. Each run includes the changes of the one before, and other changes to the product, so no row times one change alone.
The first three were cut short, and not audited.

| Run | Zones apart | Worst step of each restart, in s | Of each kill | Finding |
|---|---|---|---|---|
| The standby, offered to one successor | 110 s | 1.2, **6.5** | | The slow node's warm-up timed out after 2,895 steps. Its standby rightly failed, but the shutdown's timeout gave it the partitions anyway, because it led the least |
| Offers go to all followers. The warm-up continues after readiness | 110 s | **4.0, 6.1, 6.1** | **3.6** | The streams were still being created. The hot ones also made the rebalancer move over 70 replicas, and each copy cancelled its node's warm-up, because it knew no voters yet |
| That is fixed, and load moves no replicas during restarts | 120 s | 1.9, 0.8, 1.7, 0.6, 1.4, **2.3** | **2.1, 3.2** | Each time, a node that had just warmed up led little, and so got three or four partitions at once. In both kills, a peer used about 60% of its core |
| Successors by CPU use too. Also new: states in the head, and thread priorities | 120 s | 1.7, 1.5, 1.2, 1.4, 1.5, 0.6, 1.0, 1.0, 0.7 | 1.4, 1.3, 0.9 | Several maxima coincide with a node's first HTTP request, and one readiness check failed. The hot streams' audit passed; the other ran out of memory |
| The warm-up sends an HTTP request | 120 s | 1.0, 0.9, 1.1, 0.7, 0.9 | 1.2 | A virtual machine disappeared during the sixth restart. Its eight partitions had no quorum for the rest of the run, and about 300,000 steps failed. The hot streams had no replica there: they stayed within 0.9 s in all twelve phases, and their audit passed |

Before the last run's first phase, a step took 2.2 s while the hot streams were created at full speed on new JVMs.

## Wrong guesses

- **That the standby was the root cause.** It does not compile the store's leader code. With small states, the seconds came from choosing a cold node, and from what cut its warm-up short.
- **That a node's delay shows its spare capacity.** While a zone is down, each commit waits for the only follower. Nodes at 45% CPU then reported 300 to 480 ms, and refused the partitions
  of the very node that slowed them. The limit is now relative to the leader's delay.
- **That CPU use predicts capacity.** Batches grow with the load, so a node at 99% often takes another partition without delay. CPU use therefore never blocks a required move, and only orders its targets.
- **That few log entries mean an idle partition.** A saturated one can commit fewer than five a second. On 48 nodes in a closed loop, a shed partition returned after 0.4 s, and moved seven times in a minute.
  Its backlog also made each new leader look overloaded. The fixes were checked in the simulator and in unit tests.
- **That low-priority time is idle.** It must be, or the creation of the JVM cache blocks every return. But on one core the store itself has a low priority, so its own time is added back.

## Three one-core machines

`scripts/bench restart --address`, audited, on two sets of machines. The first two rows alternated. These machines finished every warm-up, so the old limit of 60 s did not matter, and **the standby shows no gain**.
The hot stream's worst step is in the burst of 8,000 signals, which such a core takes 1 to 2 s to execute.

| | Worst step in s |
|---|---|
| Before | **2.4**, 0.8, 1.0, 1.4 |
| With the standby | 1.0, 1.0, 1.3, **2.6** |
| The build of the fourth run above | 1.5, 1.5, **2.3**, 0.9, 1.8, 1.7, 1.9, 1.6 |

## The simulator

`scripts/simulate --load` found thrashing in seeds 63 and 82: a partition that fitted no node went round all its replicas, and displaced others on the way. A target must now have
room by an estimate. One of the next 1,000 seeds showed the inherited backlog above, in the same minutes as the real cluster. After both fixes, 1,500 seeds passed.
The second fix also hides the first: without the estimate, 1,000 seeds now pass too. It stays, because the runs on machines had it.

Its costs are invented, not calibrated. With state loads of up to 8 steps' CPU time, which it uses, 250 seeds detect neither a shutdown without standbys nor a client that resends outstanding calls.
With up to 20 steps' time, 5 of 109 seeds exceed 2 s without the standby, **and 5 of 263 with it**. In the one that was read, the states did not load within the shutdown's 10 s.

## A slow node among busy peers

On 400 one-core machines, about five were three times slower than the rest. One led for 25 s with a delay of 2.9 s, because a takeover's throttled replay kept its followers at 98% CPU, although they had no delay.
It also took a partition back three times, because its own 98% was "about the leader's".

| Rule | Result |
|---|---|
| A saturated node takes back a partition only from a leader with a delay | Not built: nodes that share a saturated machine would never be balanced |
| The same, only if it was recently far busier than its peers | Chosen |
| From a delay of 1.5 s, shed to any follower without a delay that leads at least that partition's load | `NO_THRASHING` failed in seed 7 of the load simulation |
| The follower must lead as much as the whole overloaded node | Seeds 51 and 82 failed |
| The same, and only the preferred leader sheds in this way | Seed 82 failed: two slow nodes gave all of their partitions to peers that steps had saturated |
| The same, and a follower takes only one such partition | Chosen. Seeds 1 to 800 pass. The simulation has no background work, so only `LeadershipPolicyTest` shows the gain |

[Later rules](slow-machines.md) act before these two.

Light partitions used to return all at once. With 1,024 partitions on 18 nodes, a restarted node was elected in 52 within about a second, and steps waited up to 1.9 s. They now return four at a time, which was not timed.

## What stays

- `ReleasePreloader` only loads releases now, because a failover has no standby. Its replay of 1,024 streams is gone.
- Background work still yields for 5 s after a failover. No run here had timers or effects.
- A node still waits 5 s after losing a group, and a leader 1.5 s behind still returns partitions without a standby. Both come from failovers at 70% of the peak, which were not repeated here.
- Not tried: a longer timeout for shutdowns, and a permanent standby for failovers.
