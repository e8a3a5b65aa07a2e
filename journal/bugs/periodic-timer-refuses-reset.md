# An unrelated periodic timer refused a reset, and `--exact` dropped it

Found by a model tester of resets. The refusal was a regression from [the fix of the timers' order](reset-defers-fired-timers.md).

**How it showed.** A wrong `Mute` cancelled a reminder, and a periodic `poll` fired after the reminder's due time. `--undo-signal Mute` failed with `CONFLICT`. After the advised `--exact`, `poll` never fired again.

**Cause.** The planner refused every firing that overtook a restored timer. `--exact` deleted the fired timer, and skipped the step that restarts it.

**Fix.** The overtaken timer stays pending, as in 0.2.0, if its step commutes with the firing and with every later reapplied record. The planner executes both orders, and compares their states and decisions. Stored firings are still applied and paired inside the reset, so no failure of deferral returns.

**What failed.** A model tester of the fix found two regressions. Two effects of one handler were reversed, so `grant` followed `revoke`; such steps no longer commute. And `--exact` continued a timer that had restarted itself, which charged a confirmed payment again under a new idempotency key. A history does not tell a poll from a retry, so that part was undone: as in 0.2.0, `--exact` applies no later record, and restarts no fired timer.

**Rejected by reasoning.** Firing the earlier timer inside the reset loses its emitted events, and runs the effects of every missed period at once. Restoring each fired timer under `--exact` repeats a payment under a new idempotency key.

**Cost and limits.** While N timers are overtaken, each record costs 2N + 2 more steps and two encodings of the state, so N is limited to 100. The comparison uses the stored record's time, but the timer fires later, like any overdue one. A state that logs its events in order never commutes. Effects of different handlers are taken to be independent.

**Still open.** A reapplied signal can cancel an overdue timer that no firing has overtaken. A live workflow has that history too when its timer is late, because no signal waits for a due timer. Two rules were compared by reasoning, and neither was built. Refusing the reset also refuses the undo of a `Mute` before a delivery, which 0.2.0 accepts. Firing the timer first has the faults above, and can refund an order whose approval has already shipped it. The history does not show which of these the operator means.

**Test.** `ResetPeriodicTimerTest`; three of its cases failed before the fix. The timers of `ResetPlannerTest` had no state, and so commuted. Their order now changes the state, and the assertions are the same.
