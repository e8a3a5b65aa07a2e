# A reset applies timers with equal due times out of start order

Found by a model tester of resets.

**How it showed.** A signal restarted `pay` with the due time of `close`. After `--undo-signal`, the order was `close, pay`.

**Cause.** `ResetPlanner.tryDeferTimer` takes a stored timer with the same ID and due time for the restored one, although a discarded step started it.

**Fix.** Not fixed, and no change was tried.

**Test.** `verification/known-issues/handlers/reset-reorders-tied-timers.py`, which is expected to fail.
