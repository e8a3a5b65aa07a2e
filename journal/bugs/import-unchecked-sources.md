# Three harmful sources passed the preconditions

Found by a model tester of connectors.

**Symptom.** A row with a NULL key that committed during `import start` was dropped, and the import was verified. Under `ON DELETE SET DEFAULT`, legacy deletes failed
during the import. A slot of the same name in another database passed the check.

**Cause.** The check preceded the installation, which waits for open transactions, and no chunk's range contains NULL. Only `SET NULL` was tested. Slot names are global to a server.

**Fix.** The preconditions run again after the installation, before the slot is created. They also refuse `SET DEFAULT` without a default, and the other database's slot.

**Cost.** A second search for NULL keys. After a refusal by the second check, the triggers stay until the row is repaired and `start` is repeated.

**Test.** `PostgresSetupTest`: `nullKeyThatCommitsDuringTheInstallationIsRefused`, `foreignKeyThatResetsTheStreamKeyNeedsADefault` and `slotOfAnotherDatabaseIsRefusedBeforeTheInstallation`.
