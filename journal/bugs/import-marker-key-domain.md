# A change log's marker missed two spellings of a key in a domain

Found by a model tester of connectors.

**Symptom.** A stream key whose type was a domain over `citext` went live as the two workflows `abc` and `ABC`.

**Cause.** The [marker's key check](import-change-log-key-spellings.md) looked for `citext` only in the column's declared type.

**Fix.** It resolves nested domains to their base type, and compares under that type, so a domain's constraints do not apply to other tables' keys.

**Cost.** Such keys are now sorted while the writers are stopped. Saved `marker-sql` output must be regenerated.

**Test.** `PostgresValueTest#markerNamesAnAmbiguousKeyOfTypeCitext`.
