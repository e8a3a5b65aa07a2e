# A power failure lost an archive's JAR

Found by a model tester of power failures.

**How it showed.** A node was killed after it had renamed a release in a directory archive. The retry deleted the workflow. After a power failure, `replay --archived` found no JAR.

**Cause.** The retry found an intact JAR, and did not sync its directory.

**Fix.** The directories of an existing release are synced too.

**Cost.** Three directory syncs for each release that a partition's archiver finds.

**Test.** `ArchiveTest.syncsAReleaseThatAnEarlierAttemptHasWritten`
