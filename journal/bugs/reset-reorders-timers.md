# A reset fired timers out of due order

Found by a model tester of histories.

**How it showed.** A wrong `Hold` cancelled the timer `pay`, and the later timer `close` fired. `--undo-signal Hold` applied `close` first, and dropped `pay` if that completed the workflow.

**Cause.** The planner reapplied a stored firing without looking for an earlier timer of the restored state.

**Fix.** Such a timer stays pending, so both fire after the reset in due order. The reset fails with `CONFLICT` if that could repeat an effect, a signal or an event of a stored firing, or if a later record must be reapplied. Executing the earlier timer inside the reset was rejected by reading: its step has no position of its own.

**Cost and limits.** One sorted set of timers for each reset. After the refusal, `--exact` remains, which does not fire the later timer again. Firings that an earlier release stored out of order keep that order.

**Test.** `ResetPlannerTest.firedTimerIsRestoredBehindAnEarlierTimer` and `timerThatCannotFireAgainBehindAnEarlierTimerFailsTheReset`.
