# A prepared statement outlived its build, and rounded values

Found by a model tester of external systems.

**How it showed.** Version 2 changed a column from `real` to `numeric`. Some rows written after the switch had 1234570 instead of 1234567.89.

**Cause.** A server-side prepared statement keeps the parameter types that were first inferred. The driver discards it only if its own session changes `search_path` or runs DDL, but another node had renamed the schemas.

**Fix.** A projector's statements start with a comment that counts the pages, so no prepared statement outlives its transaction. A first fix named only the build, and a model tester got the same rounding from a manual `ALTER COLUMN`.

**Cost.** The server parses each page's statements again; that was not measured.

**Rejected, or still open.** `prepareThreshold=0` works too, but parses every statement again.

**Test.** `ProjectionExactnessTest.statementsOfAnotherBuildGetItsParameterTypes` and `JdbcProjectionTest.parameterGetsTheTypeOfAnAlteredColumn`
