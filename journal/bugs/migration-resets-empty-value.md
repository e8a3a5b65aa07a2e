# A migration that reset an empty value passed

Found by a model tester of histories.

**How it showed.** Without `--drop-field`, `[]`, `null` and an empty `Optional` became non-empty initial values, `Frozen(0)` became `Active`, and `{"box-1": []}` became `{}`.

**Cause.** The probes altered only the old state's non-empty scalars and its variants without fields.

**Fix.** An empty value is replaced by samples of its type, and is dropped if none changes the result. A map must also give the same result without its keys. A variant with only empty fields is probed like one without fields.

**Cost and limits.** One migration call for each sample. Only numbers, booleans, strings, enums, records of the first three, and collections of these have samples, so the reset of an empty date still passes. A migration that maps both the empty value and every sample to the initial value needs `--drop-field`.

**Test.** `StateComparisonTest.migrationDropsAnEmptyValueOnlyIfItsResultIsIndependent`.
