# A running migration continued to a version that a rollback had withdrawn

Found by a model tester of migrations.

**How it showed.** The rollback returned, and `workflow migrate` then moved the remaining workflows to the faulty version and exited with 0.

**Cause.** A migration only checked that its target was served.

**Fix.** Each stream's migration refuses a version above the start and ramp versions, under the epoch that the rollback's handoff fences, and the job stops. From feature level 5, the version stays marked after a later deploy has passed it.

**Cost.** A migration to such a version needs a deploy of its JAR first.

**Test.** `RolloutResultTest.noStreamMigratesToAWithdrawnVersion`, `versionStaysWithdrawnAfterALaterOneIsDeployed`
