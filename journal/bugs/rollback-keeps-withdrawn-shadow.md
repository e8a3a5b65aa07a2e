# `rollback --to` kept the withdrawn release as a shadow

Found by a model tester of deploys.

**How it showed.** The operator took a version back with the original JAR and then ran `rollback --to 1`, which changed nothing. The next mismatch handed the version to the faulty release.

**Cause.** The planner compared only serving releases.

**Fix.** A rollback ends every shadow that is newer than its target. The shadow becomes a withdrawn release, which only replays diverged histories.

**Cost.** Such a rollback replays the open streams once.

**What failed, and what remains.** Ending every shadow would be wrong: the rollback of a later deploy must keep an earlier takeover's protection.

**Test.** `RolloutPlanningTest.rollbackEndsAShadowThatItsTargetLacks` and `rollbackKeepsAShadowThatItsTargetHas`.
