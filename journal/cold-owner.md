# A successor with 1,040 releases

## Problem

A restarted node that led without a standby took 18.4 s for its worst step with 1,040 releases of 400 KB, and 0.16 s with one.
A worker preloaded 64 older releases, and a heap of 1 GiB could cache 1,040 only below 144 KiB each.

## Options

They were compared by reasoning. Only the chosen ones were built, and they were not timed separately.

| Need | Option | Outcome |
|---|---|---|
| Memory | Map the store's JAR files | Rejected. A class loads months later, and an I/O error must not park a healthy stream |
| | Share equal files between releases | Not built. It depends on how alike releases are |
| | Direct buffers | Chosen. Before its first step, a release then takes 36 KB of heap. Only a collection frees such a buffer, so JARs above 16 MiB stay on the heap |
| Which releases | The newest | Replaced. The local replicas already count each version's open streams |
| States | A permanent standby on each successor | Rejected. It executes every step twice |
| | Samples of the busiest streams | Chosen, for states of 256 KiB or more. A smaller state's snapshot is nearer to the head than a copy that is two seconds old |
| Connections | To every node | Rejected. Forwarding nodes would need one for each pair |
| | To the followers of the partitions that a client uses often | Chosen |

## Measurements

`scripts/bench failover --mix --releases 1040 --load-percent 50 --node-cores 1 --heap 1g --streams 30000 --peak-seconds 20`, on four virtual cores that other builds shared.
The step path became faster between the runs. No run of the earlier code finished undisturbed, so there is no comparison.

| Run | Peak, steps/s | Two survivors | Worst step: pause | Kill | Cause of the worst |
|---|---|---|---|---|---|
| 1 | 7,143 | 3,863 | 2.0 s | 3.0 s | Backlog: the load was 92% of the survivors' peak. The first 3 s after each fault stayed below 1.0 s |
| 2 | 8,885 | Not recorded | 1.4 s | 3.4 s | Backlog on a survivor, 2 to 5 s after the kill |
| 3 | 9,931 | 8,842 | 1.0 s | 2.02 s | A full collection of 0.85 s in a survivor's worker, 7 s after the kill |
| 4, with `-XX:SweeperThreshold=70` | 11,154 | 6,896 | 1.2 s | 2.8 s | A full collection of 1.07 s in a survivor's worker, 8 s after the kill |

The first guess for those collections was metaspace. The log named the code cache: 1,040 copies of one workflow are compiled separately, and
the serial collector runs a full collection for each 15% of that cache. Raising that to 70% gained nothing, and was undone: the old generation then filled instead, about every 85 s.

## The collector of a one-core worker

In another run of that command, seven of eight full collections, of 0.6 to 1.0 s, were for the code cache. A failover compiles new code, so they tend to follow it.
Five clusters then ran side by side on one 32-core machine and one disk, with the same command. Our time limit ended the runs with 1,040 releases before their audit, and Shenandoah's before its kill.

| Releases | Worker's collector | Peak, steps/s | Longest pause, ms | All pauses of three workers, s | Worst step: pause; kill, s |
|---|---|---|---|---|---|
| 1,040 | Serial | 6,856 | 1,102 | 25 | 1.2; 1.4 |
| | G1, goal 10 ms | 5,675 | 202 | 37 | 1.1; below 0.8 |
| | G1, goal 50 ms | 5,442 | 243 | 30 | 1.2; below 0.8 |
| | Generational Shenandoah | 6,022 | 3 | 0 | 1.1 |
| 1 | Serial, three runs | 13,134; 10,527; 9,964 | 847; 540; 503 | 13 to 15 | 1.1; 1.2; **7.4** (pauses only) |
| | G1, goal 10 ms | 11,558 | 126 | 30 | 1.7 |
| | G1, goal 50 ms, three runs | 11,179; 9,510; 8,899 | 131; 172; 203 | 22 to 25 | 1.5; 1.7; **2.2** |
| | G1, goal 100 ms, two runs | 9,625; 9,927 | 142; 194 | 22 | 1.7; **2.2** |
| | Generational Shenandoah | 7,861 | 2 | 0 | **2.3** |

G1 was chosen, with the goal of 10 ms that larger workers have. It costs 8 to 20% of the peak, and with one release its pauses of a node were no better. But a serial collection grows with the heap, and in a cluster of hundreds of nodes
one would always coincide with a failover. Shenandoah costs too much. Choosing by the number of releases would not help a worker that started before they were deployed.

## Loading

A restarted one-core node loaded for 45 s when idle, and for 60 to 84 s under load, beside its warm-up.

| Change | Effect |
|---|---|
| Components are found while the JAR is verified, and only a deploy hashes the files of libraries | `Release.load` alone takes 11 ms instead of 18 to 20. One restart under load took 34 s: 11 s of loading, 9 s of warm-up steps and 8 s of compilation |
| Up to eight downloads overlap | Not timed alone |

Inflating each file once is now most of the cost. Reading only the central directory would avoid it, but a JAR can have entries there that differ from those that its deploy checked.
