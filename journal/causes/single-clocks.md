# One node's clock decided a time

**Cause.** Record times and expiry used the local clock, or a majority that no longer existed.

**Invariant.** A time is used only while a majority of the measured clocks agrees with it.

**Tests.** `ClusterClockTest` and `ClockSkewTest`.

## Related bugs

- [One node's clock deleted workflows early and delayed timers](../bugs/clock-of-one-node.md)
- [One wrong clock and a rolling restart stop the steps of two nodes](../bugs/clock-tie-after-rolling-restart.md)
- [One wrong clock stopped steps during an upgrade](../bugs/clock-tie-stops-steps.md)
- [A wrong clock without a majority stored close times and due times](../bugs/clock-without-majority.md)
- [A peer's restart made a node use its wrong clock](../bugs/peer-restart-selects-wrong-clock.md)
- [One machine's wrong clock outvoted two correct ones](../bugs/replaced-node-outvotes-clocks.md)
- [A tie of two clocks stored wrong times](../bugs/tied-clock-stores-wrong-time.md)
