# A prepared statement outlived its build, and rounded values

Found by a model tester of external systems.

**How it showed.** Version 2 changed a column from `real` to `numeric`. Some rows written after the switch had 1234570 instead of 1234567.89.

**Cause.** A server-side prepared statement keeps the parameter types that were first inferred. The driver discards it only if its own session changes `search_path` or runs DDL, but another node had renamed the schemas.

**Fix.** Statements are not kept on the server (`prepareThreshold=0`). A comment also names the build, for URLs that set a threshold. That comment was the first fix, but a model tester got the same rounding from a manual `ALTER COLUMN`.

**Cost.** The server parses every statement; that was not measured.

**Rejected.** A comment that counted the pages made each connection keep 191 MiB of statements.

**Test.** `ProjectionExactnessTest.statementsOfAnotherBuildGetItsParameterTypes` and `JdbcProjectionTest.parameterGetsTheTypeOfAnAlteredColumn`
