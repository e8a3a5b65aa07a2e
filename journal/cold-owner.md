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
A concurrent collector on one core was not tried. The default of two cores per node, which selects one, has not been measured with 1,040 releases.

## Cost

A restarted one-core node loads for 45 s when idle, and for 79 to 84 s under that load, beside its warm-up. Its peers lead for it meanwhile, and its readiness ends that wait at 60 s.
A release costs about 20 ms before compilation, of which over a quarter inflates each class a second time to find the annotated ones. That was not changed.
