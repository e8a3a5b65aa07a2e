# A reset applied timers with equal due times out of start order

Found by a model tester of resets.

**How it showed.** A signal restarted `pay` with the due time of `close`. After `--undo-signal`, the order was `close, pay`.

**Cause.** `ResetPlanner.tryDeferTimer` took a stored timer with the same ID and due time for the restored one, although a discarded step started it.

**Fix.** The planner also orders the timers of the stored history. A firing keeps its stored order only if that history already had it out of order, as earlier releases could.

**Cost.** A second sorted set of timers for each reset. The reset fails with `CONFLICT`, as it does for unequal due times.

**Test.** `ResetPlannerTest.firingThatWouldOvertakeATiedTimerThatTheUndoneSignalRestartedFailsTheReset` and `firingThatWasStoredOutOfOrderKeepsThatOrder`.
