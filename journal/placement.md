# The placement controller

A joining node received nothing, a dead node was replaced only by hand, and a drain reassigned all of
a node's replicas at once. Planner figures below come from the production planner on a model of the
map (`ModelCluster`), with three zones and three replicas.

## A function of the map

A controller with a queue of planned moves needs durable state, and its plan is outdated by the first
failure. `PlacementPlanner` instead computes only the next few steps from the map and one observation.
The moves in progress are visible in the map, so the limits hold across a failover too.

Counts and load as two goals would undo each other's moves. There is one weight per partition instead,
and load enters it as an integer that is stored in the map and changes rarely (`LoadTracker`). Each step
lowers the sum of squared node weights, so planning ends for any fixed weights.

## Move, then split

Splitting first gives small moves, but three nodes would send all data, and each move creates new pairs
of peers. Both halves of a split stay on the same nodes, so moving first keeps the copysets few, and each
doubling has twice the senders. Its cost is that data moves more than once.

| Nodes | Partitions | Moves | Data moved | Most peers | Replicas per node | Leaders per node |
|---|---|---|---|---|---|---|
| 3 to 24 | 64 | 21 | 0.88 (the minimum) | 4 | 8-9 | 2-3 |
| 24 to 6 | 64 | 145 | 0.75 (the minimum) | 4 | 32-33 | 10-11 |
| 6 to 1,000 | 2,048 | 1,858 | 2.48 | 9 | 6-7 | 2-3 |
| 900 to 400 | 2,048 | 3,415 | 0.56 (the minimum) | 12 | 15-16 | 5-6 |
| 400 to 401 | 1,024 | 10 | | 9 | 7-8 | 2-3 |
| 50 to 100, one at a time | 256 | 494 | 0.79 (minimum 0.69) | 12 | 7-8 | 2-3 |

## Leaders need chains

A leadership can only pass to a replica of its group. Passing one at a time ended with 1 to 4 leaders
per node at 900 nodes, because neighbors differed by just one. A breadth-first search for a chain of
such transfers, over at most 64 nodes, gives 2 to 3.

## The first map

The ring gave the groups of its last, incomplete turn to neighbors: at 1,000 nodes, about 50 nodes had 9
replicas and the rest 6, which the controller would have corrected right after `init`. That turn is now
spread over the ring, and `init` runs the planner to its end before any replica exists.

## Repair

The first rule suspended repairs while over 20% of the nodes were unreachable. But a zone returns node by
node, and below 20% its last nodes would all have been overdue at once. The delay now starts when the
outage ends.

## 3 to 24 to 6 nodes under load

`scripts/bench resize`: 1,000 steps/s on 20,000 streams, with all 48 JVMs and the load generator on 9
cores. Each row is one run, and the builds also differ by other changes. No run had a violation.

| Build | Growing: p99, maximum | Shrinking: p99, maximum |
|---|---|---|
| First | 1,799 ms, 3,500 ms | 255 ms, 1,315 ms |
| A new node warms up before it leads | 765 ms, 2,597 ms | 217 ms, 1,513 ms |
| Also 3 s between operations on a group, and one split per node | 636 ms, 1,626 ms | 110 ms, 849 ms |
| The same, again | 1,096 ms, 2,419 ms | 173 ms, 695 ms |
| The same, at 300 steps/s | 869 ms, 2,082 ms | 140 ms, 601 ms |
| Also no transfer during a split | 1,285 ms, 3,815 ms | 265 ms, 737 ms |

A new node's worker attaches with nothing to warm up on, and could lead within a second of its first
replica. In the second run, each partition split three times and changed its leader within a few
seconds. Its logs also showed that some moves copied the state twice: a learner's earlier request for a
state was still queued when its import ended.

Growth therefore still exceeded 2 s on this machine. The guess was saturation by the load, but a third of
the load changed little. The slowest handoffs follow splits: a child took up to 1.5 s from its creation
to its first owner, on JVMs that had never run that code. In the slowest case, the parent's leadership
moved during the split, and the child waited for an election timeout. Transfers now wait for a split to
end, but the next run was slower still.

### Tracing the slowest writes

A temporary patch printed every attempt of each write over 200 ms, beside the CPU time of each thread.
Client backoff and outdated maps were the first suspects, but no attempt in the slowest writes followed a
refusal by more than 0.25 s. There were two other causes.

- **The cores were saturated.** At 42 steps/s per node nothing is batched, and a node needs 0.35 cores,
  measured on 3 nodes. By extrapolation, 24 nodes need 8.4 of the 9 cores before anything moves. Compilers
  took up to 1.2 cores during growth, and the store's flushes and merges up to 0.5. A woken thread waited
  1-4 ms for a core, and a handoff takes at least four round trips of many wakeups each.
- **Handoffs followed each other.** The slowest write waited for a split, then for the child's transfer
  to its preferred leader 1 s later, and then 2.3 s at that node.

| Build | Growing: time, p99, maximum | Shrinking: p99, maximum |
|---|---|---|
| Before | 72 s, 1,637 ms, 4,139 ms | 273 ms, 946 ms |
| A paced planner | 105 s, 882 ms, 2,460 ms | Not run |
| Also [batching when CPU is short](control-plane.md#batching-when-cpu-is-short) | 101 s, 504 ms, 1,300 ms | 217 ms, 663 ms |
| The same with other changes, at `c56e078` | 97 s, 601 ms, 1,678 ms | 189 ms, 645 ms |

Each row is one run. The paced planner is four rules, which were not timed separately: 1/16 of the slots
split at a time; a plan changes the leaders of 1/64; leaders are balanced after the last split; and a group
with a pending transfer is not changed. The limits are shares of the slots, so they do not slow a larger cluster more.

The goal of 250 ms is still missed. The slowest writes now wait for one split, or for one transfer to a
new node. Not tried: keeping the parent's ownership across a split, delaying the merges after it, and
warming up a worker's signal path. A new node's warm-up still ends by a timer, not by its worker's report.
