# A migration that renamed a set of enum constants was refused

Found by a model tester of workers. It was a regression from [the probe of enums](migration-drops-typed-field.md).

**How it showed.** "The migration drops field status", although another field got its two constants.

**Cause.** The probe altered all elements at once. The only valid result swapped the constants, which gave the same set.

**Fix.** A permutation is no evidence of a drop. The probe also alters only the first element.

**Cost.** Up to one more migration call for each constant.

**Test.** `StateComparisonTest.migrationDropsASetOrVariantOnlyIfItsResultIsIndependent`.
