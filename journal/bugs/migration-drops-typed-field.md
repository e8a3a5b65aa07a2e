# A migration that dropped a date or an enum passed

Found by a model tester of deploys.

**How it showed.** A migration that read a date or an enum and discarded it was not refused.

**Cause.** The probe had no other valid value for such a field except null, on which the read threw.

**Fix.** If no generic alteration decides, the probe tries the other constants of an enum, another currency, or the text with each digit changed in turn.

**Cost and limits.** One more migration call for each constant or digit of such a field, until one changes the result. A field on whose altered values the migration throws still counts as used.

**Test.** `StateComparisonTest.migrationDropsTheFieldsThatItResets`.
