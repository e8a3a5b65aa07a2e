# A migration that gives a validated null field its default is refused

Found by a model tester of migrations. It is a regression of 2cd585b4.

**How it showed.** `field != null && field >= 3 ? field : 3` gets `CONFLICT`. A constructor's `AssertionError` for a sample fails the migration, even with `--drop-field`.

**Cause.** The samples are 1 and 2, and `SampleValues` catches only `JsonException`.

**Fix.** No list of samples satisfies every validation, so `FieldUsageAnalysis` follows the field from the migration's parameter through the bytecode. An empty field whose value decides a branch, and that a path keeps, is not dropped. A mere copy does not count, because a later statement may overwrite it. Samples call no constructor, and a probe takes a constructor's `Error` for an invalid value.

**Cost and limits.** One analysis for each migration and path, which is cached; not measured. At first a branch sufficed, which [reset validated nulls](migration-resets-validated-null.md). The analysis does not follow calls through an interface; there the samples decide, as before.

**Test.** `StateComparisonTest.migrationDropsAnEmptyValueOnlyIfItsResultIsIndependent`.
