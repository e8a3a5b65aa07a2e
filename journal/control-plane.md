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

Initializing 3 nodes and joining 997 took several simulated minutes of moves and splits. Instead nodes announce
themselves to their seeds, and `init --nodes N` includes them in the first map. The seeds' answers stretch
the polling interval, so that all waiting nodes together poll 100 times a second.

## Idle CPU

`scripts/bench control-plane`, with one application deployed and without the optimizing compiler. The
guess was that Raft heartbeats would dominate. They did not: an idle node woke 787 times a second, at
about 200 µs each, mostly for its worker.

| Source | Before | Change | After |
|---|---|---|---|
| Due tasks | A linearizable query per partition every 100 ms | The store returns the next due time | One every 5 s |
| Worker link | A heartbeat every 50 ms | | Every 200 ms |
| Logic watchdog | 98 wakeups a second, 1.2% | Sleeps until the next call | 0 |
| Control threads | 37 wakeups, 0.7% | Every 2 s while the node is idle | 5, 0.1% |
| Raft loop and peer I/O | 224 wakeups, 5.1% | Ticks every 100 ms while idle; no read barriers; one thread | 60, 1.8% |

The changes were measured together; the percentages are those of each thread.

| Nodes | Worker | Idle for | Mean CPU | Busiest node |
|---|---|---|---|---|
| 9, before | Process | 17 s | 17.3% | 19.0% |
| 9 | Process | 15 s | 4.6% | 4.9% |
| 9 | Process | 90 s | 3.8% | 4.2% |
| 102 | In the store | 15 s | 3.7% | 4.9% |

The cost is flat, but above the goal of 3%. About half of the rest is Raft heartbeats. Halving their rate
while idle would save an estimated 0.6%, and was not tried, because it narrows the margin before an
election.

The polling had hidden a bug. The watchdog adds a carrier thread for each looping call, but the scheduler
seems to start one only when a task arrives in an empty queue, which the scans had always provided.
`ParkingTest` began to fail; the watchdog now submits from a new thread until the carrier exists.

## 102 processes on 9 cores

One run. The cluster formed in 45 s, including the start of the JVMs. `cluster status` took 159 ms, and a
map change was confirmed on every node after 637 ms. A node had 33 sockets at the median, against 29 with
9 nodes.

Killing a zone for twice the repair delay lost nothing and moved nothing, and the zone was healthy 20 s
after its restart. But the slowest step took 6.3 s, against 0.1 to 0.2 s with 9 nodes. Leaders had begun to
change before the first kill, and idling alone took 3.8 of the 9 cores, so a shortage of CPU is the
probable cause. That is not confirmed.

## 300 steps/s per node

`scripts/bench steps --rate 900` on 3 nodes with `-XX:ActiveProcessorCount=1`, profiled once after 30 s on
a busy machine: 2.8 ms of server CPU per step. The store has 71% of the samples: Raft loop 30%, compiler
24%, gRPC I/O 19%, log 18%, apply 8%. In the worker, gRPC I/O has 47%, the compiler 28% and the steps 21%.
No function exceeds 5%, and system calls are about a quarter. A link to the worker without gRPC and
one event loop for I/O and Raft were not tried.

## Batching when CPU is short

A minimum interval between fsyncs would batch only the log. `CallPacer` delays signals before the worker
instead, so that every later stage gets a batch. The two builds of each comparison ran once, at the same time.

| Case | Build | CPU | p50 | p99 |
|---|---|---|---|---|
| 3 nodes with a core each, 900 steps/s; the last two trials of 8 s | Before | 83% | 9.4, 7.4 ms | 36, 38 ms |
| | 8 ms between batches | 74% | 12.0, 10.5 ms | 37, 31 ms |
| 3 nodes on one shared core, 127 steps/s; the last two trials of 12 s | Before | 85% | 26, 26 ms | 210, 123 ms |
| | An interval that follows the run-queue delay | 73% | 45, 36 ms | 163, 116 ms |

The first case's JVMs were under a minute old, so they were probably still compiling. Its p99 misses the goal of 25 ms.

The signal for saturation is the time that the link's thread waits for a core. Step latency would also
rise with slow logic or distant replicas, where a delay saves nothing that is scarce. The constants were not tuned.

Two smaller changes are in the last row too: the worker omits a heartbeat after a response, and a proposal
round without a successor needs no timer. On cores that were not saturated, that build used 1.04 cores
instead of 1.06, which is no measurable gain.

## Redials

A peer that refused connections was dialed five times a second for ever. An exponential backoff would
delay recovery from a network partition, after which no node restarts. The delay therefore rises linearly to only
1 s, and a dial that timed out adds no backoff. The saving was not measured.
