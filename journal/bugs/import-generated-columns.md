# An import from PostgreSQL omits generated columns (open)

Found by a model tester of connectors.

**How it showed.** A workflow's row lacked a stored generated column. `import check` and `import start` warn, and the import still counted as verified.

**Cause.** The feed carries such columns only from PostgreSQL 18.

**Partial fix.** An import that starts or is resynchronized at feature level 3 is not reported as verified if it omits such a column. Its other columns are still compared, and it cuts over.
An earlier import keeps its status, because a script may be waiting for `verified`.

**Why the omission stays.** Importing the column was not tried. The value is an immutable function of the row's imported columns, which are verified, so a workflow can compute it.
Importing it before version 18 would need the source to evaluate the expression for each row image.

**Test.** `PostgresSetupTest#importThatOmitsAGeneratedColumnIsUnverifiedFromLevel3`, and the case `connectors/generated-column-is-omitted.py`.
