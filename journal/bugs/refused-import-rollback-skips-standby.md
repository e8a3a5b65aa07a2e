# A partly refused import rollback did not wait for the standbys

Found by a model tester of import rollbacks, by reading.

**How it showed.** In a test, the command reported that the other buckets take legacy writes again, although no synchronous standby had their reopening.

**Cause.** The refusal was thrown before the wait. A repeated command was refused before it reopened anything.

**Fix.** Both refusals first repeat the reopenings and wait for the standbys, and report a failure of that too.

**Cost.** A refusal can take 10 s longer while a synchronous standby is down.

**Test.** `PostgresDurabilityTest#partlyRefusedRollbackWaitsForTheStandbys`.
