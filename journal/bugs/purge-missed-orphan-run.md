# A purge missed the runs of a failed copy

Found by a model tester of the core.

**How it showed.** One replica lacked a run file when its partition split, and repaired itself. After a deletion and a purge, a run in the child's directory still had the payload.

**Cause.** A purge rewrites the runs of the manifest. A failed copy left its hard links outside it until the next restart, and a failed flush its finished runs.

**Fix.** Both delete their files, unless a manifest may list them.

**Cost.** None.

**Test.** `DamagedStorePurgeTest.failedCopyOfASplitLeavesNoRun` and `failedFlushLeavesNoRun`
