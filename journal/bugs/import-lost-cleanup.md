# No command repeated a lost cleanup if every fence was closed

Found by a model tester of imports.

**How it showed.** A promoted standby had the last fence, but not the cleanup. Its event triggers refused `ALTER TABLE` after both `import start` and `import resync`.

**Cause.** [The earlier fix](import-completed-lost-fences.md) repeated the cleanup only if a fence was open.

**Fix.** Both commands also repeat it if the source has the import's schema and its publication, which the cleanup drops after the slot and with the event triggers. The rows are compared only if a fence was open.

**Cost.** Two more queries at the end of `import start`.

**Test.** `PostgresDurabilityTest#completedImportRepeatsALostCleanupAlthoughNoFenceIsOpen`, which failed for both commands before the fix.
