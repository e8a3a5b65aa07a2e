# An abandonment after a resynchronization did not reach the partitions

Found by a model tester of imports.

**Symptom.** After `import resync` and `import abort --abandon`, the streams could not be deleted, and the nodes kept logging in to the source.

**Cause.** Only an importer declared the new generation, and a bucket ignores the abandonment of a generation that it does not know.

**Fix.** The abandonment declares the generation first. That needs no feature level, and repeating the command repairs an earlier abandonment.

**Rejected.** Abandoning the earlier generation. A delayed declaration by an importer would revive the buckets.

**Cost.** None.

**Test.** `ChangeLogResumeTest#abandonmentReachesThePartitionsAfterAResynchronization`.
