# A stopped node's wrong clock formed a majority with the next wrong one

**Found by** a model's audit with clock errors on changing nodes.

**How it showed.** Records were 40 s early, and timers fired early.

**Cause.** A measurement counts for an hour, also one that the majority had outvoted. Below an error of a minute, nothing checked whether a majority depended on it, and without a majority a node used its own clock.

**Fix.** A measurement that is 10 s old and differs from the last majority is dropped. Without a majority, a node whose clock has left the last majority's time uses a running peer's that has kept it. Nothing expires meanwhile.

**Limit.** For those 10 s the two wrong clocks are a majority, as they would be if both nodes ran.

**Test.** `ClusterClockTest#peerThatStoppedWithAWrongClockFormsNoMajorityWithThisNode`, and the same with the other peer.
