# Splitting a partition

## Problem

A cluster created with 3 nodes has 8 partitions, so most of 1,000 nodes would lead nothing. A
partition can hold terabytes, and a split may stall its writes for 250 ms. [The docs](../docs/internals/splits.md)
describe the result. The options below were compared by reasoning; only the chosen ones were built.

## A replica that misses the entry

The obvious design lets each replica create the child when it applies the entry, and lets the others
start empty. It has four holes, each now a schedule in `SplitRecoveryTest`.

| Schedule | Consequence | Safeguard |
|---|---|---|
| A applies the entry. B and C get the parent's later state by transfer | The upper half is on one disk | No transfer or removal until a majority has the child |
| C skips the entry, then B restarts | The child needs all voters, and an empty one never votes | C opens the child at its origin, without state, and votes as recovering |
| B and C open the child that way, apply the entry late, and find the child open. A's disk fails | They drop the only other copies | The entry fills an open child that has no state |
| The child moves off C, and C then applies the entry, late or again | An obsolete configuration revives on an undamaged node | The map lists the origin's voters that have never left |

The first safeguard could also be the receiver's: refuse a parent's state until the local child has
its own. But an offer does not name its slots, and a deletion would need a second rule. The price of
the chosen one is that the parent's repairs wait for the metadata group during a split.

The initial groups' rule, "bootstrap until the group has moved", is too weak for children: placement
moves one soon after its split, so a voter that was briefly down would often come back empty.

## Finding the child

| Option | Verdict |
|---|---|
| The metadata group allocates the ID, and clients refresh the map | A listing with an old map would silently omit the upper half, and nobody finds the child during an outage |
| IDs follow from slots, and a request names the slots that it expects | Chosen: a refusal tells the client all that it needs |

## State that is not per stream

- **Version counts** were one total per partition. Counting again would read every stream during the
  stall, and one count per slot would make each handoff read thousands. They are now kept per 4 slots
  and per 256 slots. That costs a second write when a stream starts or ends, and sets the minimum size.
- **Keyed projection rows** cannot be divided, because `mergeRows` has no inverse. Starting both halves
  empty keeps P9, but totals would fall to zero during the recomputation. The parent therefore keeps
  the old rows, and the client uses them until every part has reached their watermark.
- **Backups** of unequal partitions restore into a cluster of equal, smaller ones, each of which takes
  its own slots. Two partitions' log indexes cannot be merged, so the reverse is impossible.

## What the simulator found

- A rollout installed a deployment, the partition split, and the worker's handoff then covered only
  the lower half. The rollout completed with the child still on the old generation (1 of the first
  200 workflow seeds). The job now checks the slots again after the handoff.
- Two liveness failures in 3,000 seeds were the model's: it opened a child by its directory, which the
  server never does. They also made two mutants look detected. Losing data through either mutant takes
  several more faults, so `SplitChecker` now checks the two rules directly. Each mutant then failed 20
  of its first 300 seeds.

## Stall

Three nodes and the load shared 9 cores, and other work shared the disk. One partition of 1.9 GB
took 10,000 steps/s on 100,000 streams, and it and its halves were split repeatedly.

| Run | Maximum latency, 18 s without splits | 18 s with splits |
|---|---|---|
| 4 splits by the CLI, rebalancing on | 314 ms | 2,513 ms |
| 4 splits by the CLI, rebalancing off | 45 ms | 353 ms |
| 6 splits by a running client, rebalancing off | 284 ms | 282 ms |

In the third run, a second client at about 500 steps/s saw maxima of 234, 75, 126, 74, 67 and 76 ms, in
split order. The leader needed 20 to 63 ms to open, flush and link the child, 7 to 19 ms for the election
and 10 to 30 ms for the worker's handoff. Followers took up to 209 ms, which delays nothing, because a
child without state already votes and acknowledges. The first split's worker has never run its
revocation and retry code; that this explains the higher figure is a guess. Larger partitions were not
measured: the work grows with the number of run files, here about 40, and with the unflushed writes.

In the first run, the controller moved the leadership of half the slots to a worker that had never run
a step, 0.4 s before another split. That split's handoff then took 0.7 s.

`scripts/bench faults --kinds SPLIT --faults 8 --nodes 3 --no-deploys --no-import --warm-up-seconds 20`
gave a maximum of 196 ms, also at its first split.

`scripts/audit --kinds SPLIT,KILL_DURING_SPLIT --faults 8` held every promise but P6, in two runs. On
overloaded cores, writes waited up to 7.8 s. On 9 reserved cores, three writes waited 2.0 to 2.4 s. Their
partition was not the one that split: its leadership had just returned to a restarted node.
