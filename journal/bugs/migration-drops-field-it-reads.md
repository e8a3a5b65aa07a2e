# A migration that read a field and discarded it passed

Found by a model tester of deploys.

**How it showed.** A migration parsed `iban` into a local variable, and the stream lost it without `--drop-field`.

**Cause.** The probe replaced the field with null, and took the exception for a dependency.

**Fix.** An exception on null decides nothing. Two more alterations of a string, empty and prefixed, show a migration that uses only a part of it.

**Cost.** Up to two more migration calls for each probed string.

**What failed, and what remains.** A field whose altered values the migration cannot parse still counts as used. [A later fix](migration-drops-typed-field.md) covers dates and enums.

**Test.** `StateComparisonTest.migrationDropsTheFieldsThatItResets`.
