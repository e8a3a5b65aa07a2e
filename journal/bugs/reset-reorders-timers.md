# A reset fired timers out of due order

Found by a model tester of histories.

**How it showed.** A wrong `Hold` cancelled the timer `pay`, and the later timer `close` fired. `--undo-signal Hold` applied `close` first, and dropped `pay` if that completed the workflow.

**Cause.** The planner reapplied a stored firing without looking for an earlier timer of the restored state.

**Fix.** The reset fails with `CONFLICT`, and names both timers.

**What failed.** Leaving the fired timer pending, so that both fire after the reset, [changed the later steps](reset-defers-fired-timers.md).

**Cost and limits.** One sorted set of timers for each reset. After the refusal, `--exact` remains, which does not fire the later timer again. Firings that an earlier release stored out of order keep that order.

**Test.** `ResetPlannerTest.firingThatWouldOvertakeAnEarlierTimerFailsTheReset` and `timerThatCannotFireAgainBehindAnEarlierTimerFailsTheReset`.
