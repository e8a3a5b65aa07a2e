# Membership and placement

The control plane must reach 1,000 nodes, keep serving without the metadata group, and never turn
an empty disk or an old map into lost data. These choices come from reasoning and from tests of up
to five real nodes; only placement was run at 1,000.

## The map says what, each leader decides how

A central controller that drives each move would need its own durable progress, and a connection to
every leader. Instead the map lists only each group's assigned and retiring replicas. A leader
derives its next step from the map and its Raft configuration (`MoveStep`), so a move survives any
failover without state. It reads the map linearizably first, because a leader with an old map would
undo a finished move.

Known costs at scale: the map is one value, rewritten and fetched whole for every change, and each
completed move is a change. `cluster status` contacts every node. Both need deltas or aggregation.

## Placement

Random replica sets would give each node up to twice as many peers as it has replicas, and make many
more triples of nodes fatal. Disjoint triples have the fewest, but need a node count that divides
evenly. Neighbors on a zone-interleaved ring work for any count, with four peers when zones are
equal. A replacement prefers an unused zone, then staying within 12 peers, then the least loaded
node; draining 30 of 120 nodes keeps that bound (`PlacementTest`).

## Initialization

Forming a cluster automatically was rejected: two wiped nodes would form a second one. Two-phase
commit needs recovery of its own. Instead the lowest node ID keeps the first map that it is offered,
and everyone else gets that map, by push or by polling seeds.

The first plan had a durable flag so that a replica is bootstrapped only once. But a node that had
lost both its log and its stores could then never vote, and after a full restart its groups would
wait for it forever. While a group has never moved, a replica without state equals that node's disk
just after initialization, which is only an old disk. So it is bootstrapped again, and needs no
flag. In a group that has moved, a replica without state does not vote.

## Leader balancing

Balancing by counts makes nodes act on each other's stale counts, and oscillate. A fixed preferred
leader per group cannot. What remains is an unstable preferred leader, so the delay before each
transfer doubles. The first cap, 64 s, was cut to 16 s: a transfer is cheap, and the longer cap would
leave a node idle for a minute after several quick restarts.

## A returning disk

Retiring a replaced ID for good looked simplest. But a node started once without its volume mounted
would then lose that volume's data. A replaced ID may therefore join again; only `remove` is final.

## Found in review

- A node with a wrong `--advertise`, or one about to fail to bind its port, could have replaced the
  running node at that address. The metadata leader now first asks the address for its node ID.
- A client could have overwritten `cluster/map` with bytes that stop each metadata leader in turn.
  Those keys are now reserved.
