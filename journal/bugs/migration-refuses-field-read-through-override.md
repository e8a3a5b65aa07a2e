# A migration that copied a field through an override was refused

Found by a model tester of restarts. It is a regression of adb5ced1.

**How it showed.** `new NewState(old.account().formatNumber())` got "drops field account.Iban.text", where `Iban` validates its text and overrides a default method.

**Cause.** `FieldUsageAnalysis` followed only the declared target of a virtual call, and reported the field as unused.

**Fix.** A value escapes the analysis at a call or method reference that can run an override, so the probes decide.

**Cost and limits.** A field that such a method only validates counts as used, as before adb5ced1.

**Test.** `StateComparisonTest.migrationKeepsAFieldThatAnOverrideCopies`.
