# One log entry published an entity of any size

Found by a model tester of connectors.

**Symptom.** With 0.2.0, 1,010 MiB of rows under one key stopped every replica, and again at each restart. Since the [memtable can overflow](many-timers-stop-replicas.md) they
survive, but the entry's writes still had to fit in memory.

**Cause.** A slice's last part appended all of its staged parts.

**Fix.** From feature level 3, a command appends at most 4 parts. The first fixes the slice's snapshot, and changes stay staged until the last. Any later part
continues the publication, so another importer resumes it.

**Cost.** A query before the cutover can see part of a baseline. Below level 3, or with an older importer, one entry still publishes everything.

**Test.** `PostgresDataTest.largeEntityIsPublishedInSeveralCommandsThatAnotherImporterResumes`.
