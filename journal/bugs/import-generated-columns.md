# An import from PostgreSQL omits generated columns (open)

Found by a model tester of connectors.

**How it showed.** A workflow's row lacked a stored generated column. `import check` and `import start` warn, and the import still counts as verified.

**Cause.** The feed carries such columns only from PostgreSQL 18.

**Why it stays.** No change was tried. The value is an immutable function of the row's imported columns, which are verified, so a workflow can compute it.
Importing it before version 18 would need the source to evaluate the expression for each row image.

**Test.** The case `connectors/generated-column-is-omitted.py`.
