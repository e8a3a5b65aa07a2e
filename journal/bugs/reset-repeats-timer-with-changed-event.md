# A reset fires a timer whose replacement had another event

Found by a model tester of recent fixes. [Named tasks](../reset.md#named-tasks) have since fixed it.

**How it showed.** A signal restarted a timer with a counter in its event, and its step paid a refund. After the reset, the restored timer fired at once and paid again. The output listed the first refund as finished.

**Cause.** [Only a firing with an equal event](reset-repeats-fired-timer.md) drops the restored timer.

**Why it stays.** Comparing the events' types would drop the timer of [an earlier bug](reset-drops-replaced-timer.md), whose replacement has the same name and type, and differs only in a label. The records of the two cases have the same form, and only the application knows whether two events mean the same.

**Test.** The case `firings/reset-repeats-timer-with-changed-event.py`.
