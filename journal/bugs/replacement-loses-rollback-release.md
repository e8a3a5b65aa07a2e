# Replacing the nodes lost the JARs that only a rollback needs

Found by a model tester of the operator's tools.

**Symptom.** After three nodes were replaced, a healthy cluster could neither back up nor roll back.

**Cause.** A node first fetched those JARs one or two hours after its start, and nothing waited for that.

**Fix.** `RetainedReleases` fetches them after a start and after each new replica. `healthy`, `cluster drain` and `cluster remove` wait for it.

**Cost.** One metadata query per start and per new replica.

**Test.** `NodeReplacementTest`.
