# A resynchronization after a renamed enum value reported a false gap

Found by a model, while it fixed [a related bug](import-altered-columns.md).

**How it showed.** With 16 live buckets, every importer stopped with `IMPORT_GAP` after `ALTER TYPE ... RENAME VALUE` and `import resync`.

**Cause.** The column kept its name and type, so the live buckets were compared with it.

**Fix.** A definition has a hash of each enum label that a column can hold. A column that has lost one counts as altered. An added value exempts nothing.

**Cost.** Four bytes per column and label. An import that an earlier release started has no labels until its next resynchronization.
Other DDL that rewrites values and keeps the column's type, such as `ALTER COLUMN ... TYPE ... USING`, still stops the import, as do two exchanged labels.

**Test.** `CutoverVerificationTest#liveBucketsAreComparedWithoutAColumnWhoseEnumValueWasRenamed`.
