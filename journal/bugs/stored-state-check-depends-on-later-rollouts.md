# Later rollouts changed the check of a withdrawn release's states

Found by a model tester of rollouts, before the release of [that check](rollback-reads-state-of-withdrawn-release.md).

**How it showed.**

1. After a rollback, a takeover that changed a private field of version 1 parked the workflows that had migrated from it.
2. With two withdrawn hotfixes, the retirement of either one resumed a parked workflow, which paid 1,000 instead of 100.
3. After a plain rollback, a signal waited 13 s for a replay of the 12,000 records before a migration.

**Cause.** The check took the source of a migration from the serving release (1). A retirement was verified with a writer's entry, and then hid it (2). The check ran only when the state was used (3).

**Fix.** A rollback records the source releases. An entry applies until the releases that could replay in its place are retired too. A migration runs the check on the previous release, and stores a passed one in its record ([the options](../result-invariants.md#stored-states)). That part was [replaced](migration-runs-replaced-release.md).

**Cost.** More JARs are kept until the retirement. While a version has a previous release, each migration to it runs twice, and loads the source on its previous release. After a reset, or a rollback to an earlier release, a step still waits for the replay.

**Test.** `RolloutResultTest.takeoverOfTheSourceVersionDoesNotParkAMigratedStream`, `retirementDoesNotResumeAStreamWithAWithdrawnState`, `rollbackDoesNotReadTheSourceOfACheckedMigration`
