# A cutover during a standby's outage blocked both systems

Found by a model tester of imports.

**Symptom.** A wave's entities were unwritable until the synchronous standby returned, `import abort` failed, and each retry
leaked a backend.

**Cause.** Every session forced `synchronous_commit = on`. A commit waits for the standby with its locks held, no timeout ends
that wait, and the backend outlives its client.

**Fix.** Every session commits locally, including those that install and remove the import's objects. Only `ReplicatedFeed` waits,
with a commit that holds no lock, so a bucket still becomes live only when the standbys have its fence. A new feed terminates the
waiting backend of an earlier one.

**Cost.** A promoted standby may have a fence that was just reopened. The resynchronization that a promotion needs reopens it. As
before, the feed waits at a marker until the standby returns.

**Rejected.** Cancelling the wait when the session closes does not cover a killed importer, and a cancelled commit reports
success.

**Test.** `PostgresDurabilityTest.waitForAStandbyBlocksNoWriterAndLeaksNoBackend`.
