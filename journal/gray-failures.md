# Nodes that are alive, but must not lead

## Problem

A node that was stopped for 96% of the time, or whose links had 250 ms of delay, kept leading and was reported healthy. Its steps took up to 1.0 and 1.5 s.
A client that could not reach a leader waited for the whole fault. Placement gave every node an equal share, whatever its cores and its disk.

## Detection

The options were compared by reasoning.

| Signal | Outcome |
|---|---|
| A lower threshold for the existing delay | Rejected. It follows the load, so a node would shed one partition, look healthy, and get it back |
| A thread that measures its own stalls | Rejected. It misses slow links, and costs an idle node ten wakeups a second |
| The peers vote on a node | Rejected. It needs a new agreement, and a slow voter accuses everybody |
| The round trip of the heartbeats' clock probes | Chosen. A probe that waits in a stopped process's socket counts like one on a slow link, and it needs no new message |

A node compares the round trip to its *fastest* peer with what the peers report for theirs. One slow node does not raise its peers' figures, and a slow network raises all.
Round trips say nothing about a link that flaps, because its connection is replaced. So the second signal is the symptom itself: losing all partitions repeatedly.

Round trips alone were too slow for a node that was stopped for 96% of the time. Detection took about 4 s and the standbys 3 s more, while its backlog grew: steps waited 3.8 and 6.0 s.
So the policy also measures the gaps between its own runs, which costs nothing, and yields at once after two long ones. Two runs then had 2.3 and 1.8 s.
With 250 ms on its links, a node's steps took up to 1.96 s before its partitions had left. A client that could not reach a leader waited 1.8 s instead of the whole fault.

The first version counted every loss of all partitions. A node whose peers had been killed twice then went on probation, and a leader without a worker had no target for 3.6 s. A loss now counts only if the peers are warm when the node sees a leader again.

A degraded node tells its peers that it is ineligible. That reuses the planned moves of a drain, and nodes of 0.3.0 understand it.

## The relay

A node's own client already forwards HTTP requests with the caller's rights, so the relay is that path. Three details came from looking for ways to break it:

- The request for a relay is a field of the batch. In the request, it would reach the replicated log.
- A relayed request is never relayed again, or two nodes that cannot reach a leader would pass it back and forth.
- A client waits 800 ms beyond its missed ping. After an ordinary failure, replicas name the old leader for up to 900 ms, and a relay would then wait for its own ping.

## Capacity and stored bytes

Load divided by CPU use does not predict capacity, because a lightly loaded node batches little. So capacity is cores times the speed of a fixed piece of native code.
It changes only preferred leaders, which cost nothing to move, and only in steps of two. It does not see a neighbor that takes CPU time later; shedding handles that.

Slots are hashed, so stored bytes follow the slot count unless a stream is huge or a disk is small. They are therefore limits of 70% and 80%, and not another weight.
Neither is in the cluster map: the status computes the same plan from the nodes' own reports, so no feature level is needed.
