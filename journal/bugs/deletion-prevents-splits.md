# One deletion stops splits under a keyed projection

Found by a model that read the code.

**How it showed.** `cluster split` is refused after one workflow of the partition has been deleted.

**Cause.** Both halves compute their rows again, which would omit that workflow.

**Fix.** Not fixed. The command and the log name the possible causes.

**Cost.** None.

**Rejected, or still open.** Considered, not built: the lower half keeps the rows, and the upper one continues without any. That is exact only for a projector that calls nothing but `mergeRow`, in every later release too. Otherwise `findRow` misses a stream's row, and `deleteRow` leaves the row of an erased stream in the other half. Rows do not record their streams, so they cannot be divided.

**Test.** `verification/known-issues/retention/k61-deletion-prevents-splits.py`, which is expected to fail.
