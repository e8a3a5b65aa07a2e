# `VACUUM FULL` after a harmless change of a column gives a false gap

Found by a model tester of projection rebuilds, clients and connectors. Release 0.2.0 has it too.

**How it showed.** An import continued after `SET DEFAULT`, `SET STATISTICS`, `DROP NOT NULL` or a column's `GRANT`. A later `VACUUM FULL` stopped it with `IMPORT_GAP`. Nothing is lost, but it needs a new copy.

**Cause.** `Catalog.requireUnchangedTables` takes a new `xmin` of a column, together with a new `relfilenode`, for `ALTER COLUMN ... USING`.

**Attempt.** The rule "the column and the table have the same `xmin`" was tried in SQL on PostgreSQL 15:

| Statements | Table's `xmin` | Column's `xmin` | Values |
|---|---|---|---|
| `SET STATISTICS`, `VACUUM FULL` | 726 | 725 | Same |
| `TYPE int USING a + 1` | 728 | 728 | Changed |
| `TYPE int USING a + 1`, `VACUUM FULL` | 731 | 730 | Changed |

The first and the last look alike, so that rule misses a real gap.

**Not tried.** The importer could store the new column versions whenever a check finds the storage unchanged. That is safe, but needs a durable baseline in place of the import's fixed description, and helps only if a check runs between the two statements.

**Test.** `verification/known-issues/tables/vacuum-full-gives-false-gap.py` is expected to fail.

Resolved by [the rules of a cutover](../import-cutover-rules.md).
