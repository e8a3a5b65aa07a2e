# A JDBC projection could miss a return to disk snapshots

Found by a model that read the code.

**How it showed.** In a test with a constructed checkpoint, the projection continued past an unapplied record without an error.

**Cause.** A backlog is read in windows of log indexes, each in key order. The history check ended at the watermark, so it missed new records inside the window whose keys the cursor had passed.

**Fix.** A new owner counts the window's records after the last applied log index, once from the cursor's key and once from the start. If the counts differ, it refuses the checkpoint.

**Cost.** An owner that starts inside a window scans it twice; not measured.

**Rejected, or still open.** Comparing keys directly would tie the worker to the storage's key format.

**Test.** `ProjectionExactnessTest.checkpointInsideAWindowIsRefusedIfItPassedAnUnappliedRecord`
