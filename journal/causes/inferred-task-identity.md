# A reset guessed whether two tasks were the same

**Cause.** Heuristics paired the timers and effects of the discarded and the restored history. A wrong pairing paid twice, or never.

**Invariant.** A [reset](../reset.md) creates, re-arms or drops no task unless the operator names it. Only a business key identifies an effect across histories.

**Tests.** `ResetExhaustiveTest`, `ResetTimerPropertyTest` and `BusinessKeyTest`.

## Related bugs

- [An interrupted reset left signals finally refused](../bugs/interrupted-reset-refuses-signals.md)
- [An effect ran again although its result should have been kept](../bugs/kept-effect-result-is-discarded.md)
- [A kept effect result outlives the fix of its request's `toString`](../bugs/kept-result-outlives-request-fix.md)
- [A new owner lacked a kept effect result above 30 KiB](../bugs/large-effect-result-is-not-stored.md)
- [A large state could not be reset](../bugs/large-state-cannot-be-reset.md)
- [The effect result that parked a stream was discarded](../bugs/parking-discards-effect-result.md)
- [An unrelated periodic timer refused a reset, and `--exact` dropped it](../bugs/periodic-timer-refuses-reset.md)
- [A repair discarded the result of a finished effect without notice](../bugs/repair-discards-kept-result.md)
- [A repeated bulk reset did too much, or too little](../bugs/repeated-bulk-reset.md)
- [A timer that its own step replaced fired](../bugs/replaced-timer-fires.md)
- [A reset that deferred a fired timer changed the later steps](../bugs/reset-defers-fired-timers.md)
- [A reset dropped a timer that a discarded step had replaced](../bugs/reset-drops-replaced-timer.md)
- [A reset paid one invoice twice and another never](../bugs/reset-pairs-different-effects.md)
- [A stream's signals wait while a reset reads its history](../bugs/reset-reads-whole-history.md)
- [A reset was refused for an effect of the undone signal's timer](../bugs/reset-refused-for-discarded-outcome.md)
- [A reset reversed two signals to one receiver](../bugs/reset-reorders-signals.md)
- [A reset applied timers with equal due times out of start order](../bugs/reset-reorders-tied-timers.md)
- [A reset fired timers out of due order](../bugs/reset-reorders-timers.md)
- [A reset fired a restarted timer again, and paid twice](../bugs/reset-repeats-fired-timer.md)
- [A reset repeated an effect that moved to another step](../bugs/reset-repeats-moved-effect.md)
- [A reset fires a timer whose replacement had another event](../bugs/reset-repeats-timer-with-changed-event.md)
- [The test kit's reset omitted a finished effect](../bugs/test-kit-reset-omits-kept-result.md)
- [Undoing a reset dropped effects and signals](../bugs/undone-reset-drops-tasks.md)
