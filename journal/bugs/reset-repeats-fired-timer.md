# A reset fired a restarted timer again, and paid twice

Found by a model tester of resets and task repairs.

## How it showed

Every signal restarted an inactivity timer, whose step paid a refund. After the expiry, `--to` a position before the last signal fired it again at once, and the refund ran under a second idempotency key. So did `--exact`, and the undo of a signal that had shortened a timer.

## Cause

Since [an earlier fix](reset-drops-replaced-timer.md), a firing that is not reapplied dropped the restored timer only if their due times were equal. A firing before the restored due time was ignored.

## Fix

A firing with an equal event drops a restored timer that was due. If it came early and decided an effect or a signal, and the restored timer is overdue at the reset, that is dropped where the firing would not be reapplied. Otherwise the reset fails with `CONFLICT`. Reapplying an early firing would be wrong if a later signal cancels the timer in time.

## Cost

That refusal is new. A restored timer that is not due yet still continues, as the undo of an early expiry requires, and the output lists the finished tasks to compensate.

## Test

`ResetPlannerTest.overdueTimerWhoseEqualReplacementHasFiredIsDropped` and `timerThatFiredEarlyIsRestoredOnlyBeforeItsDueTime`, which failed before the fix.
