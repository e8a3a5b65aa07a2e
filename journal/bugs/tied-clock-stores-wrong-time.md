# A tie of two clocks stored wrong times

Found by a model that read the code.

**How it showed.** One node of two started 91 days behind. Its timers of 30 days fired as soon as its clock was corrected.

**Cause.** In [a tie](clock-tie-stops-steps.md) that no last majority decided, each node used its own clock.

**Fix.** From feature level 3, such a tie refuses steps with `UNAVAILABLE`, and the status says degraded. No rule can choose a time: both nodes measure the same whether one is behind or the other is ahead. A probe now carries the time of its sender's last majority instead of a flag. Otherwise a correct node that has restarted would refuse steps, although its peer knows that it is right.

**Cost.** A cluster whose only two running nodes have disagreed by over a minute since both started takes no step until a clock is corrected or a third node starts. With two nodes, 16 of 16 signals were refused. After the correction, one node restarted 91 days behind again: all 16 timers were accepted, and none fired early.

**Rejected, or still open.** Below level 3 each node still uses its own clock. Nodes of earlier releases send no probe, so a tie there needs no second fault, and the same refusal [failed 20 of 24 signals](clock-tie-stops-steps.md) during a rolling upgrade.

**Test.** `ClusterClockTest.tieWithoutALastMajorityIsContradictedUntilAThirdClockIsMeasured` and `restartedNodeDecidesATieByItsPeersLastMajority`. `verification/known-issues/retention/tied-clock-stores-wrong-time.py` now runs at level 2, and is expected to fail.
