# A stream's signals waited while a reset read its history

Found by a model tester of handoffs.

**How it showed.** With a million records, a signal waited 7.6 s.

**Cause.** The search for the target, the replay and the plan all ran in the stream's queue.

**Fix.** From 5,000 records, `ResetPlans` runs them outside of the queue, and adds the later records in it. A retry joins the running attempt.

**Cost.** Signals that arrive during the read precede the `RESET` record instead of waiting behind it. An undo applies them again. `--to` and `--exact` discarded them, which is worse than the wait, so those read within the queue again.

**What remains.** A deploy during the read, or a record that may change an undo's target, repeats the read within the queue.

**Test.** `LongResetTest`.
