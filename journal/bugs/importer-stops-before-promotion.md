# An importer that reached a standby stopped, and reopened no fence

Found by a model tester of import rollbacks.

**How it showed.** The source's address reached a standby that lacked a rollback, 5 s before its promotion. The importer exited with `INVALID_ARGUMENT`, and 17 of 40 entities were writable in neither system.

**Cause.** A standby's refusal of a write counted as permanent, and only `IMPORT_GAP` reopens the fences.

**Fix.** A connection to a standby fails as `UNAVAILABLE`, before any statement. The check of the preconditions still reports it as an error.

**Cost.** An importer whose address stays at a standby keeps retrying, and its status says why.

**Test.** `PostgresDurabilityTest#importerWaitsForAPromotionAndReopensTheFences`.
