# A migration that dropped a set of enum constants or a variant passed

Found by a model tester of workers.

**How it showed.** Without `--drop-field`, a set of all three constants became empty, and `Frozen` became the initial `Draft`.

**Cause.** Every altered set had a duplicate. A variant without fields has no scalar to alter.

**Fix.** If no other probe is valid, the set is emptied. A variant without fields is replaced by a sample of each variant, and by null.

**Cost and limits.** One more migration call for such a set, and one for each variant. Only numbers, booleans and strings have samples, so the drop still passes if another variant has a field of another type. Empty fields were tried as samples, but they would refuse the lossless conversion of `None` or `Discount(cents)` to a number.

**Test.** `StateComparisonTest.migrationDropsASetOrVariantOnlyIfItsResultIsIndependent`.
