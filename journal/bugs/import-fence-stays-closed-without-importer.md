# Without an importer, a fence that a failover had closed stayed closed

Suspected by a model tester of imports from reading, and confirmed by the test.

**Symptom.** The source lost the reopening of a rolled-back bucket, whose entities were then writable in neither system.

**Cause.** The nodes only closed fences.

**Fix.** Their check also repeats the reopening of each settled attempt. The source ignores that if a later attempt has closed the fence.

**Cost.** None while any fence is open, because the check then lists the buckets anyway.

**Test.** `SourceFailoverTest#nodesReopenTheFencesThatARestoreHasClosed`.
