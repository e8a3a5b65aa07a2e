# The shipper never reported refused deletions

**Found by** a model tester of the code's assumptions.

**How it showed.** With every DELETE refused, it printed nothing after 648 refusals, and the location grew without a limit.

**Cause.** One timer decided all reports, and each cut reset it.

**Fix.** Cuts, compactions and deletions each have a `FailureReporter`. Deletions [run in the background](final-cut-waits-for-the-bucket.md).

**Cost and limits.** None.

**Test.** `CutShipperTest`.
