# A reset was refused for an effect of the undone signal's timer

Found by a model tester of workers. It was a regression from [the check of moved effects](reset-repeats-moved-effect.md).

**How it showed.** A wrong `Hold` started a timer, which sent an email. `--undo-signal Hold` failed with `CONFLICT`, because the reapplied `Ship` sent another email.

**Cause.** Only the undone records counted as discarded, and not the outcomes of their tasks.

**Fix.** The planner tracks those outcomes transitively. Their requests conflict only with an equal request, or with one that an earlier step now makes.

**Cost and limits.** If `Ship` precedes the timer's firing, the reset is still refused: the timer may have made a request that `Hold` deferred, and both may be one payment.

**Test.** `ResetPlannerTest.differentRequestFollowsThatOfADiscardedOutcome` and `requestThatADiscardedOutcomeMayHaveMadeFailsTheReset`.
