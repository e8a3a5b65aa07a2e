# A resynchronization after a renamed enum value reported a false gap

Found by a model, while it fixed [a related bug](import-altered-columns.md).

**How it showed.** With 16 live buckets, every importer stopped with `IMPORT_GAP` after `ALTER TYPE ... RENAME VALUE` and `import resync`.

**Cause.** The column kept its name and type, so the live buckets were compared with it.

**Fix.** Not fixed. The import stops visibly, and loses nothing.

**What failed.** 9840204a stored a hash of each label, and no longer compared a column that had lost one. A model tester of that fix promoted a standby that lacked an added value. The whole column was exempt, so 17 of 40 stale workflows were reported as verified. It also missed a value that was added during the import, and then renamed. A wrong answer is worse than this bug, so the change was reverted. A fix has to translate the renamed label, and still compare the column.

**Test.** `verification/known-issues/proofs/added-enum-value-gives-false-gap.py`, which is expected to fail.

Resolved by [the rules of a cutover](../import-cutover-rules.md).
