# Warming a node before it leads

A rolling restart of 400 one-core nodes delayed steps by up to 116 s, when partitions returned to nodes with cold code.
The new step path removed the retry storm, but a cold target still took 8 to 11 s.

Figures are the worst latency of `scripts/bench restart`, audited. Unless stated otherwise, three nodes have one core each of an 8-core
AMD EPYC virtual machine, and the JVM cache. These machines differ in speed by a factor of 2 or more, and the rows ran side by side, not alternately.

| Before the node leads | Scratch steps | Worst latency in s |
|---|---|---|
| The worker replays 1,024 streams | | 8.0, 8.2, 8.6, 11.3 |
| Scratch cluster for 30 s, with the new [policy](leadership-policy.md) | 25,000 to 45,000 | 0.6, 0.6, 0.6, 1.0, 1.0, 1.0 |
| The same on slower machines | 7,000 to 13,000 | 1.4, 1.6, 1.7, **2.7, 2.7, 3.1** |
| For 70 s | About 200,000 | 0.5, 0.6 |
| For 60,000 steps or 60 s | 20,000 to 61,000 | 0.8, 0.8, 1.0, **2.6** |
| The same, with a slow start and a failover per 4,096 steps (chosen) | About 61,000 | 0.9, 1.1, 1.1, 1.3 |
| Three one-core machines with a tunnelled network and no JVM cache, without the slow start | Three warm-ups timed out | 1.4, 1.8, **2.3, 3.1, 3.3, 4.0, 4.5, 5.4** |
| The same with it | 59,000 to 64,000 | 1.2, 1.6, 1.8 |
| The same on slower machines | 43,000; 27,000; 19,000; 7,000 | **2.5; 2.9; 3.6; 7.0** |

An eighth run of the last two rows had 1.3 s on its hot stream, but ended before its audit: the scenario waited for a partition that the rebalancer had moved.
Release 0.1.0 took 23 to 45 s on such machines. The result follows the step count, so slow machines probably need a higher limit than 60 s. That was not measured.

## Why a scratch cluster

A follower already runs the log and the state machine. What stays cold is the client socket, admission, the worker link, execution,
rehydration and Raft's leader. A scratch group inside the real node would need exceptions in the map, the log, routing and status.
Two complete nodes inside the same two JVMs need none, because compiled code belongs to the class. Leadership moves between them every 4,096 steps,
so redirects, duplicates and cold loads are profiled too.

The workflow is built in. Real releases would run their effects and projections. The worker only replays samples on those.

## Wrong guesses

- **That compilation settles.** On one core, the compilers were still busy for 70 to 80% of each round after 70 s. So the warm-up also ends
  when the scratch cluster serves five times the coming load, or after 60,000 steps.
- **That a failover every 1.5 s trains best.** A slow node then never finished its first backlog.
- **That 30 s is enough.** On one core, starting the scratch cluster and deploying takes 10 to 14 s of it.

## What it costs

A restarted node is ready 5 s later on an idle many-core machine, and up to 60 s later on one busy core. Its peers lead for it meanwhile, but it votes.
Where nodes share cores, the warm-up takes CPU time from the others.

## The JVM cache

`pinlog optimize` used to start three more JVMs, which is too much memory beside a running node. It now trains one JVM on the scratch cluster,
in about 55 s of CPU time, so a node can run it. At nice 10 it took a fifth of a saturated core, because each of its threads has that weight. It now has idle priority.

## Power failures are still too slow

After a power failure no peer is warm, so there is no warm-up. `scripts/bench faults` has five nodes and its clients on 8 cores. They restart in 7 to 16 s,
and the backlog then takes **2 to 14 s**. Compilers use about 40% of all CPU time.

| Four power failures in a row, one run each | Worst wait after the last one |
|---|---|
| Default | 7.8 s |
| C1 only | 6.7 s |
| C2's thresholds ten times higher | 5.5 s |
| `-XX:ActiveProcessorCount=2` | 6.5 s |

None was adopted. Reporting `healthy` only after the backlog would pass the test, but would shorten no wait.

Stores now flush entries older than 10 s, which bounds the replay. It was not timed alone. In one profile, replay still took 3 s of CPU time per node.
