# A resynchronization during the cleanup skipped the comparison

Found by a model tester of connectors.

**How it showed.** The importer stopped after the last bucket had completed, and the source was restored and took a write. `import resync` and `import start` succeeded, and `lostFenceCount` returned to 0.

**Cause.** The resynchronization cleared the progress and left the comparison to the next session. No session runs once every bucket has completed.

**Fix.** `import resync` completes such an import, and repairs it like any completed one. If the completion overtakes a resynchronization, the next importer finds
completed buckets without a recorded copy. It then counts every fence as lost, which forces the comparison.

**Cost.** One more listing of the buckets.

**Test.** `PostgresDurabilityTest#restoreDuringTheCleanupIsCompared`, `#resynchronizationDuringTheCleanupCompletesTheImport` and `#resynchronizationThatTheCompletionOvertakesIsCompared`.
