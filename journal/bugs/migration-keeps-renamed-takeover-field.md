# A migration stored a faulty takeover's renamed field

Found by a model tester of deploys.

**How it showed.** A takeover renamed and negated a balance that the view omits. After a migration and a rollback, the workflow paid -100 cents instead of 100.

**Cause.** The states of the two releases were compared only in fields of the same name and JSON type.

**Fix.** The values of the remaining fields are compared as sets. If each state has one that the other lacks, and the shadow's is not in its view, the states count as different, and the shadow's state must migrate to the same result. A correct rename, a field that is only added or only removed, and every state without a view pass as before.

**Cost and limits.** Two more encodings for each migrated stream under a shadow. A correct change of units outside the view, or a removed field together with an unrelated new one, cannot be told from the fault, so that migration waits for finalization. Sets miss values that are swapped, or equal to another replaced or visible value; see also `migration-stores-emptied-field.md`. An added field has nothing to compare with.

**Test.** `ShadowTest.migrationCommitsOnlyIfARenamedFieldOutsideTheViewKeepsItsValue` and `StateComparisonTest.replacedFieldDiffersOnlyIfItsValueIsLostAndOutsideTheView`.
