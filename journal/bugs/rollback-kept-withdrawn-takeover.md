# `rollback --to` kept the faulty takeover that it withdrew

Found by a model tester of deploys. It was a regression of 59f9c6d7, and was never released.

**How it showed.** A correct release added version 2, and a faulty one took it over and was finalized. If version 2 had been rolled back at some time, `rollback --to 1` left the faulty release serving, which paid -100 cents instead of 100.

**Cause.** The planner assumed that the first takeover after a rollback is a fix. An exception for that had been added to P12.

**Fix.** The assumption and the exception are removed.

**Cost.** [The lesser bug](rollback-returns-version-to-withdrawn-release.md) is open again.

**Test.** `RolloutPlanningTest.rollbackBeforeAVersionWithdrawsItsTakeovers`.
