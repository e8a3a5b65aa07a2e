# Records got the time of the wrong node, or of before a suspend

Found by a model that read the code.

**How it showed.** An append over HTTP through a node whose clock was 91 days ahead stored that time, and `stream append` stored the time of the command's machine.
After a suspend, a leader stored times that lagged by the suspend's length.

**Cause.** Only workers used the [cluster's time](clock-of-one-node.md). It is kept as offsets from the monotonic clock, which stops in a suspend, so the outdated offsets outvoted the correct wall clock.

**Fix.** An append with `use_cluster_time` gets its times from the partition's leader, before it is proposed. A wall clock that jumps ahead makes the time contradicted, in the worker at the same reading,
until a majority agrees with it or a new sample confirms the old offsets. Each probe echoes the count of jumps, because one that waited in a socket during the suspend has a plausible round trip.
The refusals of deliveries now also refuse a contradicted time.

**Rejected.** The receiving node's cluster time is wrong if a hypervisor has stopped both of its clocks, whereas a leader that was stopped commits nothing. `CLOCK_BOOTTIME` counts a suspend, but not every such stop.

**Cost.** After a real step ahead, a leader's steps wait for a tick of up to 200 ms and a round trip, or for 3 s if its peers run 0.3.0. Imports keep the times of their source and importer.

**Test.** `ClusterClockTest`, `SystemEnvironmentTest` and `ClockSkewTest`.
