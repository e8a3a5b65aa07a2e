# A login that sets a role could not take its slot over

Suspected by a model tester of imports from reading, and confirmed by the test.

**Symptom.** With `ALTER ROLE login SET role = owner`, `import resync` failed with SQLSTATE 42501 while an importer held the slot.

**Cause.** The owner's role has no privilege over the sessions of the login.

**Fix.** The statements that terminate a slot holder or a paused reader run as the login. Another login still needs `pg_signal_backend`, which PostgreSQL's error names.

**Cost.** None.

**Tests.** `PostgresDurabilityTest#loginThatSetsARoleTakesTheSlotFromAnotherImporter`, `#resynchronizationEndsTheTransactionOfAPausedReader`.
