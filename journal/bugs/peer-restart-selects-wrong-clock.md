# A peer's restart made a node use its wrong clock

Found by a model tester of clocks.

**How it showed.** In a cluster of two with one clock two days ahead, 21 of 24 one-day timers fired after a restart of the correct node.

**Cause.** [A tie](clock-tie-stops-steps.md) used only the peer's last majority, which a restart clears.

**Fix.** The node also compares the peer's clock with its own last majority.

**Cost and limits.** If both nodes have restarted, each uses its own clock.

**Test.** `ClusterClockTest.restartedPeerThatMatchesTheLastMajorityDecidesATie`
