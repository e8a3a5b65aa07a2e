# A migration stored a field that a takeover had renamed and emptied

Found by a model tester of migrations.

**How it showed.** A takeover renamed a list outside the view, and left it empty. After a migration and a rollback, the workflow paid nothing instead of 100.

**Cause.** An empty field has no scalar, so the comparison saw only a removed field.

**Fix.** A null, an empty list and an empty map count as new values, unless the lost values are all 0, false or an empty text.

**Still open.** Swapped values, a lost part of a list, an empty `Optional` and an added field. The two states do not show which new field replaces which old one: `{a: 100, b: 3}` and `{x: 3, y: 100}` come from a correct rename as well as from a faulty one. The migration cannot decide it, because it does not read the shadow's layout. Only refusing every migration after a change of layout would be exact. The case is `migrations/migration-stores-swapped-fields.py`.

**Cost.** If a correct takeover removes a field outside the view and adds an unrelated empty one, the migration waits for finalization, as it already did for a new number.

**Test.** `StateComparisonTest.replacedFieldDiffersOnlyIfItsValueIsLostAndOutsideTheView`.
