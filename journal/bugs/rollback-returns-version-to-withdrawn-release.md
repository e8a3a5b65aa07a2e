# `rollback --to` gives a fixed version back to its faulty release

Found by a model tester of deploys.

**How it showed.** Version 2 was rolled back, and a fix took over its open workflow and was finalized. After `rollback --to 1`, the faulty release paid -100 cents instead of 100.

**Cause.** A version that the target lacks returns to the release that added it, even if a rollback has withdrawn that release. P12 allows that.

**Fix.** Not fixed. 59f9c6d7 kept the streams on the takeover, and was undone because it [broke P12](rollback-kept-withdrawn-takeover.md). The planner cannot tell which of the two releases is faulty. Parking keeps both out of service, but would stop healthy streams without `--park`.

**Second attempt.** The planner parked a version that returned to a release which an earlier rollback had withdrawn. That stopped the streams of a correct release in 5 of the 12 sequences of `RolloutPlanningTest.rollbackBeforeAVersionWithdrawsItsTakeovers`, and was not kept. Its sequence `rollback G finalize 1` has this bug's commands, and needs the opposite release.

**Why no record can fix it.** Both bugs have the same commands: deploy C, rollback, takeover by G, finalize, `rollback --to 1`. Only the operator knows which JAR is faulty. P12 excludes G, the streams must continue without `--park`, and `--to` must restore any generation, so only C remains. If C is retired, no outcome satisfies all three, and the version stays on a takeover's release; `RolloutPropertyTest` exempts that case.

**Test.** `verification/known-issues/steps/rollback-returns-version-to-faulty-release.py`, which is expected to fail.

The [binding table](../bindings.md) has since fixed this, and a scenario has replaced the script.
