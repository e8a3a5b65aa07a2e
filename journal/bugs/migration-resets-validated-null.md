# A migration reset a null field that it only validated

Found by a model tester of restarts. It is a regression of adb5ced1.

**How it showed.** With `if (old.limit != null && old.limit < 0) throw ...` and no copy of `limit`, null became 500 without `--drop-field`.

**Cause.** Any branch on an empty field exempted it from the probes, including the null guard of a validation.

**Fix.** The exemption also needs a path that stores the value or leaves it in place. Otherwise the probes decide.

**Cost and limits.** A migration that only maps values outside the samples to constants needs `--drop-field` for an empty field, as before adb5ced1. A copy that is discarded later, or a conditional assignment in place, counts as keeping the value.

**Test.** `StateComparisonTest.migrationDropsANullThatItOnlyValidates`.
