# `rollback --to` gave a fixed version back to its faulty release

Found by a model tester of deploys.

**How it showed.** Version 2 was rolled back, and a fix took over its open workflow and was finalized. After `rollback --to 1`, the faulty release paid -100 cents instead of 100.

**Cause.** A version that the target lacks always returned to the release that added it, even if a rollback had withdrawn that release.

**Fix.** `AddedVersions` follows the generations after the target. Once a rollback or a reversal has withdrawn the version, its next deploy counts as adding it.

**Cost and limits.** One pass over those generations for each such version that changed its release. A takeover that is not finalized still returns to its shadow: ending the shadow instead would let a rollback enable decisions that nothing has verified.

**Options.** The rollback withdraws the fix too, so only parking would keep both releases out of service. That would stop healthy streams without `--park`, so P12 now treats the fix as the release that added the version.

**Test.** `RolloutPlanningTest.rollbackBeforeAVersionKeepsTheFixOfItsWithdrawnRelease`.
