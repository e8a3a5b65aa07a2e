# One node's clock deleted workflows early and delayed timers

**Found by** a model tester of retention.

**How it showed.** With one node of three 91 days ahead, a policy of 90 days deleted 7 of 24 workflows within a minute. A clock that was behind at the close did the same once it was corrected. With a clock an hour ahead, timers of 20 s became due in an hour.

**Cause.** Record times, due times and expiry all came from the wall clock of the leader's worker.

**Fix.** Heartbeats carry a probe of the sender's wall clock, with an echo that measures the round trip. `ClusterClock` keeps each peer's clock as an offset from the local monotonic clock. If a majority of the node and its peers disagrees with the node by more than 1 s, the worker uses the median. Without any majority it uses its own clock, and nothing expires. The worker compares its wall clock with the monotonic one at each reading, so a step has no window. While the clocks agree, every time is the local clock's, as before.

Two designs were rejected without being built. Plain timestamps in heartbeats make every peer look slow after a pause, which would fire timers early without any wrong clock. Taking leadership from the outvoted node turns a wrong clock into lost capacity, and leaves a window after a step.

**Cost and limits.** One more clock reading for each time that the worker takes, and about 25 bytes in each heartbeat; neither was measured. Nodes of 0.1.0 and 0.2.0 send no probe and have no vote. A skew of about 1 s is not corrected. If a node with a wrong clock starts while all but one of its peers are down, it has no majority, and its records and timers use its own clock. Close times that were stored wrongly before stay wrong.

**Test.** `ClusterClockTest`, and `ClockSkewTest` with libfaketime.
