# `abort --abandon` removed another cluster's fence

Found by a model tester of operations.

**Symptom.** On a restored or rehearsal cluster, the command dropped the schema and the slot of production's import. Both systems
then accepted writes to one entity.

**Cause.** Only the installation compared the schema's comment, which names the cluster, with its own.

**Fix.** Each transaction that installs or removes the slot, the publication, the schema or a replica identity starts with
`owner-check.sql`. Its advisory lock excludes a concurrent installation. `rollback` makes the check before it changes a bucket.

**Cost.** One read of the cluster map per command.

**Rejected.** A session-level lock around several calls: a paused process would hold it.

**Test.** `PostgresCutoverTest.repeatedAbandonKeepsTheImportOfAnotherCluster` and `rollbackKeepsTheFenceOfAnotherCluster`.
