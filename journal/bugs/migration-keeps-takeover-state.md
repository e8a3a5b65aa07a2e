# A migration stored the wrong state of an unfinalized takeover

Found by a model tester of deploys.

**How it showed.** A takeover negated a field that the view omits. After a migration and a rollback, the workflow paid -100 cents instead of 100.

**Cause.** For a shadow of the source version, only the views were compared.

**Fix.** If the two states differ in a field of the same name and type, the shadow's state is migrated too. A stream whose two results differ is not migrated before finalization.

**Cost and limits.** One more comparison for each stream under a shadow. A renamed or retyped field is not compared. The first fix always migrated the state of the shadow, which refused every takeover that had changed the layout; `RepairTest` found that.

**Test.** `ShadowTest.migrationCommitsOnlyIfTheSourceShadowHasTheSameState` and `StateComparisonTest`.
