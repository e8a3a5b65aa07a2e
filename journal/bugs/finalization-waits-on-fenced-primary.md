# `finalize-upgrade` did not end on a fenced primary

Found by a model tester of operations.

**How it showed.** The level had risen, but the command still ran after 45 s.

**Cause.** It asked for the status of each projection, which a fenced cluster does not answer.

**Fix.** It skips the projections of a fenced cluster, as it does those of a standby.

**Cost and limits.** None.

**Test.** `FinalizeUpgradeCommandTest`
