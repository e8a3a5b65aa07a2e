# A paused ramp ignored a handler's hotfix

Found by a model tester of deploys. It was a regression of 73b33dff, and was never released.

**How it showed.** After `--ramp 0` and a hotfix as the current release, version 2 paid -100 cents instead of 100. An upgrade from 0.2.0 alone brought the faulty handler back.

**Cause.** The version preferred its own release while `ramp_version` was set, which outlasts the next current release.

**Fix.** That change is undone. [The lesser bug](paused-ramp-runs-older-handler.md) has another fix.

**Test.** `HandlerPlanningTest.hotfixReachesTheVersionOfAPausedRamp`.
