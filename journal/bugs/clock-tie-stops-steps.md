# One wrong clock stopped steps during an upgrade

Found by a model tester of clocks.

**How it showed.** With one clock 120 s ahead and one node on 0.2.0, 20 of 24 signals failed. `cluster status` said healthy.

**Cause.** [An earlier fix](clock-without-majority.md) treated a tie of two measured clocks as a contradiction of both.

**Fix.** Only three or more measured clocks can stop steps, and the status then says degraded. In a tie, the clock that matches the last majority's time decides. A deletion now gets its time with the same check as a step.

**Cost and limits.** If neither node of a tie has seen a majority since its start, the wrong clock is stored, as in 0.2.0.

**Test.** `ClusterClockTest`, `ClusterHealthTest` and `TimerOrderTest.contradictedClockStoresNoRecordAndFiresNoTimer`
