# A wrong clock without a majority stored close times and due times

Found by a model tester of retention.

**How it showed.** Two nodes of three started 45 and 91 days behind. Their timers of 30 days fired as soon as one clock was corrected.

**Cause.** Without [a majority](clock-of-one-node.md), only expiry stopped. Steps used the node's own clock.

**Fix.** If no majority of three or more measured clocks is within a minute, the worker refuses new records with `UNAVAILABLE` and fires no timer. A queued timer is checked again before it fires. The median was rejected: in the case above it is 45 days wrong.

**Cost and limits.** The first version also stopped at [a tie of two clocks](clock-tie-stops-steps.md). A skew below a minute, or a peer without a measurement, stops no step, so that neither drift nor overload causes an outage.

**Test.** `ClusterClockTest.onlyALargeMeasuredSkewWithoutAMajorityContradictsTheClock` and `TimerOrderTest.contradictedClockStoresNoRecordAndFiresNoTimer`
