# A migration dropped a field for which no probe was valid

Found by model testers of deploys and of workers.

**How it showed.** Without `--drop-field`, a migration checked an IBAN and discarded it. Another replaced `Frozen` by `Draft`, if a third variant had a list. A null date or UUID was reset, and so was a map of records with only empty fields.

**Cause.** A probe that threw or could not be decoded counted as a dependency. Only numbers, booleans, strings and enums had samples.

**Fix.** Every type has samples, to a depth of four. A failed probe is no evidence if `FieldUsageAnalysis` shows that the field can decide at most whether the migration throws. Refusing whenever all probes throw was rejected: it would refuse the conversion of every validated field.

**Cost and limits.** More probes for empty values; not measured. The analysis gives up on a branch outside a static method of strings, numbers and times, on a `catch`, and on most uses of a collection. A field that is validated there still counts as used.

**Test.** `StateComparisonTest.migrationDropsAFieldThatItOnlyValidates` and `migrationDropsAnEmptyValue*`. `verification/known-issues/deploys/migration-drops-field-that-it-validates.py` shows what remains.
