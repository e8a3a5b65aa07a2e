# A migration stored the wrong state of an unfinalized takeover

Found by a model tester of deploys.

**How it showed.** A takeover negated a field that the view omits. After a migration and a rollback, the workflow paid -100 cents instead of 100.

**Cause.** For a shadow of the source version, only the views were compared.

**Fix.** The shadow's state is migrated too, and a stream whose two results differ is not migrated before finalization.

**Cost and limits.** One more migration call for each stream under a shadow.

**Test.** `ShadowTest.migrationCommitsOnlyIfTheSourceShadowHasTheSameState`.
