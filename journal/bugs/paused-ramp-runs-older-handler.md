# `--ramp 0` moved a version's workflows to an older handler

Found by a model tester of resets, migrations, ramps and the scan.

**How it showed.** Version 2 ramped with a fixed handler. After `deploy --ramp 0`, its workflows ran the faulty handler of version 1.

**Cause.** The worker derived a version's preference for its own handlers from the ramp's percentage, which does not say whether the ramp or the current release came last.

**Fix.** `PreferredHandlerPlanner` carries that preference from one generation to the next, for each version and effect: the last deploy of a handler wins, and a pause deploys nothing. A paused version gets a supplier, which works from feature level 2.

**Cost.** A deploy that becomes current beside a ramp analyzes up to three JARs again for each ramping release, because 0.2.0 stored other fingerprints for equal code.

**What failed.** 73b33dff let the version prefer its own release whenever it was the ramp's version, and [ignored hotfixes](paused-ramp-ignored-hotfix.md). Ending the preference at every new current release was rejected: an unrelated hotfix would undo the ramp's fix.

**Test.** `HandlerPlanningTest.pausedRampKeepsItsHandler` and `upgradeKeepsTheHotfixOfAPausedRamp`. `RolloutPropertyTest` compares 1,000 seeds of every command with a model of the rule and of P12. A run of 15,000 seeds differed in three: one was [a bug](rollback-restores-release-of-retired-version.md), one a retired first release of a parked version, and in one the model does not count a JAR that was deployed over a later reverted patch as a change.
