# A thousand connections: the client's pacing

## The problem

A client that sends 25,000 steps/s to 1,000 nodes sends each about 25 a second, so no batch forms. On the 400 machines, an unbatched client
of 8,570 steps/s kept 45% of four cores busy, and over half of that was its tunnel. A node likewise gets each step in a packet of its own.

The local figures below come from a machine with a load average of 55 to 130, so the counts are more reliable than the times.

## Options

| Option | Outcome |
|---|---|
| Each client uses only some partitions | Rejected: it changes the workload, and not the product |
| Gateways that batch for several clients | Not built. With about six clients and six nodes for each gateway, a batch of 25 ms has four steps and takes two hops, which saves almost nothing |
| The node asks for an interval, by its count of clients | Not built. It needs the node's CPU use to spare closed loops, and cannot help a client that is the bottleneck |
| **The client limits its own message rate** | Chosen. The interval is `connections × (1 / message rate − 1 / call rate)`, so it is 0 below 6,000 calls/s or 48 connections |

With it, a node holds a response for a quarter of the interval while others are pending, the next batch replaces a ping, and a node that refuses connections
is dialed about once a second instead of 20 times. These parts were not timed separately. The importer is never paced, because that would lengthen its fences.

## The client

One client with two I/O threads on three cores sent 25,000 Zipf steps/s to a mock of 1,000 nodes and 2,048 partitions, which answered after 25 to 49 ms.
It then stopped 334 nodes, and named new leaders 700 ms later. The builds alternated.

| | Before | Paced |
|---|---|---|
| Messages sent per second | 20,960; 20,950; 21,000 | 7,460; 7,440; 7,460 |
| TCP segments per step, both ways | 2.10; 2.10; 2.10 | 1.08; 1.07; 1.07 |
| The client's CPU time per step, with the generator, µs | 75; 76; 74 | 54; 50; 53 |
| p50, ms | 39; 39; 39 | **98; 97; 97** |
| Worst step after the zone's loss, ms | 2,020; 1,772; 1,935 | 1,353; 1,215; 1,542 |

A batch costs 3.6 segments, and not 2, because both gaps exceed the 40 ms of a delayed acknowledgement. A cycle of twice 38 ms would need as many segments per second.
The profile is flat: system calls have 21%, the generator 29%, and the connections' ticks 5%.

## The node

Six nodes that each saw one core shared three, with 16 partitions. 40 clients sent each node 1,000 uniform steps/s.

| Per step | Unpaced, one trial | Paced, two trials |
|---|---|---|
| Segments with clients | 2.61 | 1.04; 1.04 |
| Segments with peers | 0.90 | 0.85; 0.79 |
| Context switches | 3.0 | 2.4; 2.2 |
| System calls | | 6.4 |
| CPU time of the client connections' thread, µs | 88 | 54; 49 |
| CPU time without the compilers, µs | 302 | 291; 252 |

Another unpaced trial did not reach the rate. So the packets fall by 46%, and a gain in the node's own CPU time is not proven. The tunnel, which these nodes lack, costs 50 to 90 µs for each packet.

The longest round then alternated on one cluster, with paced clients, while the JVMs were still compiling:

| Longest round | CPU time per step, µs | Context switches | Segments with peers | With clients | p99, ms |
|---|---|---|---|---|---|
| 16 ms | 288; 269; 251 | 2.2; 2.4; 2.4 | 0.51; 0.55; 0.70 | 1.14; 0.97; 0.94 | 266; 143; 136 |
| 24 ms | 253; 244; 215 | 1.8; 2.1; 1.9 | 0.48; 0.56; 0.54 | 1.18; 1.00; 0.98 | 287; 148; 145 |
| 48 ms | **197; 205; 180** | 1.7; 1.6; 1.5 | 0.40; 0.38; 0.38 | 1.18; 1.16; 1.16 | 179; 166; 166 |

48 ms saves a sixth of the CPU time and no packet, because more requests need an acknowledgement of their own. It costs 20 ms, so only a core that is 75% busy uses it.

**What remains** is spread thinly: the loop 23% of the samples, client connections 16%, the worker's steps 13%, applying 11%, flushes 8% and the log 5%. No function has over 4%.
The limit for a batch of three steps is two packets; we use 3.6. Larger batches cost latency directly.

## A busy stream's window

On 400 machines, the worst steps of a client that lost most of its CPU time were always those of its busiest stream. A node granted 256 KiB for a slot, about 160 requests, and withdrew
any more after 100 ms without a backlog. So a client whose bursts were further apart got 160 steps per round trip. The credit now reaches four times the backlog, and decays over 5 s.

| One paced stream of 2,400 steps/s, through a round trip of 120 ms | Before | Now |
|---|---|---|
| The worst p99 of five seconds, ms | 1,261; 532; 454 | 315; 305; 323 |
| `isolation --faults HOT_STREAM --seconds 12`, the other application's worst step, ms | 545; 756 | 454; 521 |

A first attempt to reproduce it without the delay failed, because the round trips were too short.

## Forming and auditing

| Finding | Change |
|---|---|
| The first shard read every partition in turn before it created its streams: 45 s for 1,024 | It reads them concurrently |
| Shards gave up 150 s after their start, and all polled the coordinator 40 times a second. A failed first deploy ended the run | They wait 10 minutes and share that rate. The deploy is repeated |
| `cluster init` needed every node to answer one request within 2 s, and did not name the others | It asks them three times, and names them |
| The first map of 1,000 nodes has 120 KB with 2,048 partitions, and 204 KB with 4,096. It takes 0.5 and 0.8 s in a cold JVM. Nearly all nodes have four peers | None. 2,048 suffice |
| At 400 nodes, the metadata leader's store used 15 to 16% of its core outside the takeover, and the median store 16 to 18% | None |

33 processes with 2,048 partitions on five shared cores had not elected their leaders after two minutes, and were stopped. That shows nothing about 1,000 machines.
