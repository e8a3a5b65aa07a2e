# A group stayed down in three fault runs

Found by `scripts/bench faults`. **Open.**

**How it showed.** In [three of fifteen runs](../fault-runs.md#runs-at-27448dbd), a group still waited for a node, or had no data and no leader, after 120 s. Their logs were not kept.

**Cause.** Unknown. Both messages belong to a documented state, in which a node without a group's data must be declared lost. The injector does that only after one kind of fault.

**Attempt.** At 1f53aeb4, on busy cores, the cluster recovered from all 20 faults of the failing seed 623668132, whose checks [did not run](fault-run-waits-for-reused-pid.md). It also recovered from over 80 restores, corruptions, power failures, moves and splits in three runs with only those faults, which were stopped before their checks. Twice that took the declaration.

**Test.** None repeats it.
