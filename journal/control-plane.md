# A control plane with a flat cost per node

Every map change made every node fetch the whole map and write it twice with fsync. Each node also opened
a connection a second to poll a random node, and nothing told the metadata leader which nodes were alive.

## Deltas without a history

A log of deltas needs retention and a fallback. Remembering locally when each entry was seen to change is
wrong: a node that skips from version 5 to 8 misses a drain in 6 and its cancellation in 7, and would
leave a peer at 6 draining. So each entry carries the version that last changed it, and any node can
create the delta from any version. One join at 1,000 nodes is under 100 bytes.

A node saves a map at once only if its own groups, its peers or the header changed. Restarting with an
older map is the same as restarting from an older disk, which is already safe.

## A tree, not gossip between replicas

Replication connections would cost nothing extra, but copysets make that graph a ring of diameter 250 at
1,000 nodes, or disconnected triples. One heap over all nodes loses a third of its inner nodes with a
zone. One heap per zone loses none. `ControlPlaneSimulationTest`, for the busiest node, sent and
received, without connection heartbeats:

| Case | Messages per second | Connections | KB per second |
|---|---|---|---|
| Idle, 10 nodes | 5 | 5 | 0.4 |
| Idle, 100 nodes | 10 | 10 | 4 |
| Idle, 1,000 nodes | 10 | 10 | 36 |
| 1,000 nodes, the metadata leader's zone down | 9 | 9 | 24 |
| 1,000 nodes, a zone's root and three inner nodes down | 45 | 38 | 36 |
| Growing from 3 to 1,000 nodes | 32 | 10 | 77 |

The mean is 2 messages a second when idle. The root's bytes grow with the node count, because the planner
needs each partition's load.

`cluster status` does not use these reports: it must be current, and work without a metadata leader.

## Forming a cluster

Initializing 3 nodes and joining 997 took 280 simulated seconds of moves and splits. Instead nodes announce
themselves to their seeds, and `init --nodes N` includes them in the first map. The seeds' answers stretch
the polling interval, so that all waiting nodes together poll 100 times a second.

