# A migration ran the code that a finalized hotfix had replaced

Found by a model tester of the core promises, before the release of [the migration's check](stored-state-check-depends-on-later-rollouts.md).

**How it showed.** A signal waited 41 s while the replaced release replayed 200 slow steps. A replaced migration that never ended restarted the worker of every application.

**Cause.** To spare a later rollback a replay, each migration also ran on the previous releases, in the stream's turn.

**Fix.** A migration runs only the serving releases and their shadows. It stores a snapshot of its source, from which the restored release repeats the migration after a rollback. Without a usable one, the check starts from the restored release's last snapshot before the record, or else from position 0 ([the options](../result-invariants.md#stored-states)).

The search for a step that has passed the check also saw only 16 records, and no results of effects. Such a workflow was checked at each load. The search now continues to the last step.

**Cost.** While the target version has a previous release, a `MIGRATED` record has a snapshot of up to 1 MiB. If a finalized takeover replaced the source version too, the record has none, and a step after the rollback can wait for a replay.

**Test.** `RolloutResultTest.migrationRunsNoCodeThatAFinalizedTakeoverHasReplaced`, `restoredReleaseReplaysTheSourceOfAMigrationFromItsSnapshot`, `outcomesOfTasksDoNotHideThatAStepHasPassedTheCheck`
