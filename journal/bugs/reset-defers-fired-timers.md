# A reset that deferred a fired timer changed the later steps

Found by a model tester of replicas. It was a regression from [the first fix of the timers' order](reset-reorders-timers.md).

**How it showed.** The undone signal had cancelled a reminder, and a later timer had fired. The reset succeeded, and then:

1. a cancelled deadline fired, and refunded an approved order;
2. ten firings of a periodic timer became one;
3. a timer that an operator had cancelled fired;
4. with `--to`, a payment ran under a second idempotency key.

**Cause.** The planner left the fired timer pending behind the reminder. That step then ran at another time, and the planner saw neither its decisions nor their stored outcomes.

**Fix.** Deferral is removed. A stored firing that would overtake a timer of the restored state fails the reset with `CONFLICT`, which names both timers.

**Rejected by reasoning.** More conditions for a deferral: the fourth case needs the decisions of a step that has not run. Executing the earlier timer inside the reset: its step has no position, and a `RESET` record emits no events.

**Cost and limits.** The reset was also refused if the two timers commute, until [a later fix](periodic-timer-refuses-reset.md). A correcting signal and `--exact` remain. As in 0.2.0, reapplied signals and results precede an overdue timer that has not fired, and their steps may cancel it.

**Test.** `ResetPlannerTest.firingThatWouldOvertakeAnEarlierTimerFailsTheReset`, and `ResetTimerPropertyTest`, which failed at seed 1 before the fix and passed 20,000 seeds after it. Its first oracle called a refusal needless although a restored timer had fired before a tied, earlier one (seed 15); it now accepts that refusal.
