# Compiling before the backlog arrives

After a power failure of five nodes on 8 cores, writes waited up to 14 s after the cluster was `healthy`.
[Earlier work](cold-starts.md) saw that compilers used 40% of the CPU time, and tried to restrain them.

Each figure is one power failure and a network partition 0.5 s after `healthy`, on an 8-core AMD EPYC virtual machine. It is the longest wait with a quorum, in seconds.
A one-off driver kept the load running and changed the JVM options at each power failure. "Counters" is the load of `bench faults` at 1,500 steps/s without its import.
Figures vary by a factor of 2, depending on whether the partition hits a node that still has a backlog. [Fault runs](fault-runs.md#after-precompilation) has the complete runs.

## The cause was too little compilation

A profile that tells interpreted frames from compiled ones showed the opposite of the guess. For 12 s after the start, **85% of the time in Java code was in the interpreter**.
A process needs about 6,000 methods compiled, which takes C1 1.5 s. But C1 is one thread among a dozen that interpret, so it got 0.1 cores.
Up to 30% of that went to `select_task`, which scans the whole queue for each method. The slow log replay had the same cause.

| Option | Counters | Audit |
|---|---|---|
| Before | 9.9 | 10.1, 10.8 |
| C1 only | 2.2 | 4.0, 5.5 |
| C2 after 2^17 calls | 4.0 | 10.8, 11.9 |
| That, and callers wait for C1 | 3.6 | 8.8, 10.7 |
| That, and six C1 threads | 3.2 | 3.8, 8.8 |
| That, and C1 at nice -12, which needs privileges | 2.4 | 4.8, 5.8 |
| Compile the trained methods first (chosen) | 2.7 | 5.2 |

`Precompiler` initializes the trained classes in batches of 100, and waits for C1 after each. It compiles about 8,000 methods, a third of which the process never needs,
because the store and the worker are trained in one JVM. The cluster is `healthy` no later than before, 12 s after the fault, and the longest wait including the outage fell from 21 s to 11-15 s.
A single start is 3 s slower, and 2 to 11 s on one core.

Without the waits, one-core machines spent four minutes scanning the queue. So there is no overall time limit, and a cache without its class list is not used.

## Then C2 and page faults

With compiled code, the backlog made thousands of methods hot at once. C2 took 30% of the machine while it drained, and first accesses to the heap about 12%.

| Option | Counters | Audit | Steps/s in the first 35 s of load |
|---|---|---|---|
| C2 after 2^16 calls | 2.4, 2.8, 2.9, 3.1 | 1.9, 3.2 | |
| That, and C2 at nice 15 | 1.1, 2.1, 2.6, 3.4 | 1.7, 3.3 | |
| That, and one C2 thread | 2.1, 2.5, 2.5, 3.8 | 2.7, 3.1 | |
| C2 after 2^18 calls | 1.9, 2.1, 2.6, 3.0 | 1.8, 1.9 | 53,000 and 65,000, against 81,000 and 83,000 |
| That, and an initial heap of 96 MiB | 1.7, 1.8, 1.8, 1.9 | 2.1, 2.7 | 59,000 and 64,000 |

The last row was best, but a node would stay slow for minutes at a high load. A thread's priority cannot be raised again without privileges, but its affinity can.
So C2's threads share the machine's last core for the first 10 s. Their queue is then long, and the JVM keeps hot methods in unprofiled code by itself.
These rows alternated on one machine each:

| Option | Counters | Audit |
|---|---|---|
| A small initial heap | 2.5, 2.7, 3.0 | 3.4, 4.3, 6.1 |
| C2 confined | 1.0, 1.9, 2.6 | |
| Both (chosen) | 1.2, 2.0, 2.5 | 2.9, 3.1, 3.8 |

The confinement was later [deleted](bugs/confined-compilers-stall-nodes.md), because it delayed safepoints by seconds.

With all changes, `bench steps` reaches 88,700, 91,900 and 95,400 steps/s in the first 35 s, against 97,100, 94,500 and 98,800 without. Longer runs were not compared.

## Smaller causes

None of these was timed alone.

| Problem | Change |
|---|---|
| A client sent its backlog only after a probe's answer, about 0.6 s after the worker had attached | A node announces new leaderships on each connection |
| The worker started after its store's recovery | It starts first |
| Loading releases took up to 1.2 s after the worker had attached | The node names its releases, and the worker loads them during the elections |
| Each worker waited for the last election among its node's partitions, for up to 0.8 s | It attaches once its node leads one |
| One election in twenty split its vote, which cost 0.4 s | The lower node ID wins simultaneous pre-votes |
| Fifteen handler processes started at once, and used 2 cores for 10 s | They run at nice 5, and reach C2 later |

## No measurable gain

Flushing memtables every 2 s instead of 10, less inlining in C1, two collector threads, and no huge pages.
`-XX:ActiveProcessorCount=2` helped the audit (2.2, 2.6, 3.1) but not the counters, and a node cannot know that it shares its machine.
Under the audit's load, removing the applications' batch windows made it worse (2.6 to 3.8 s against 1.3 to 2.0 s). Also delaying handler processes by 8 s gave 1.8 to 2.5 s.
In traces of those runs, each round trip to the store took 100 to 500 ms, and a cold stream needed three to five.

Reporting `healthy` only after the backlog has drained would pass the tests, but would shorten no wait.
