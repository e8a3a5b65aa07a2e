# An import from PostgreSQL omits generated columns

Found by a model tester of connectors.

**How it showed.** A workflow's row lacked a stored generated column. `import check` and `import start` warn, and the import still counted as verified.

**Cause.** The feed carries such columns only from PostgreSQL 18.

**Partial fix.** An import that starts or is resynchronized at feature level 3 is not reported as verified if it omits such a column. Its other columns are still compared, and it cuts over.
An earlier import keeps its status, because a script may be waiting for `verified`.

**What failed.** Before version 18, the source would have to compute the column for each row image. A prototype in SQL evaluated `pg_get_expr` over `jsonb_populate_record` on PostgreSQL 15, and gave the stored value, 20.
After `CREATE OR REPLACE` of the function in the expression, it gave 30, while the row still had 20 and `pg_attrdef` was unchanged. So the stored value does not follow from the image, and this would import wrong values.

**Why the omission stays.** Importing the column from version 18 only was not tried. A workflow can compute it from the imported columns, which are verified.

**Test.** `PostgresSetupTest#importThatOmitsAGeneratedColumnIsUnverifiedFromLevel3`, and the case `connectors/generated-column-is-omitted.py`.

Resolved by [the rules of a cutover](../import-cutover-rules.md).
