# Exports, keys and deletions did not survive a power failure

Found by a model tester of power failures.

**Symptom.** After a power failure, an export, `cluster.json` and the keys were empty, and a torn JVM cache crashed every command. A deleted replica's runs returned, and made `cluster purge` fail.

**Cause.** Those files were renamed without an fsync. The log forgot a replica durably, but the unlinks of its runs were not synced. Also, by reading: a failed fsync in a purge or of the `access` file did not stop the node.

**Fix.** `DurableFiles` syncs a file before its rename and the directory after it, and gives a failed fsync its own exception type, on which the purge and the access cache stop the node.
A store syncs its directory when it is emptied, before the log forgets it. A purge accepts a leftover manifest without runs.

**Cost.** Two fsyncs for each such file, and for each deleted replica.

**Test.** `FileDurabilityTest`, `ClusterFileTest` and `RunStoreDamageTest.deletedRunsDoNotReturnAfterAPowerLoss`. The JVM cache was checked only by its reproduction, and the two new stops have no test.
