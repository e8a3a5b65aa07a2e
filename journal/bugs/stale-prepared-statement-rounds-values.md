# A prepared statement outlived its build, and rounded values

Found by a model tester of external systems.

**How it showed.** Version 2 changed a column from `real` to `numeric`. Some rows written after the switch had 1234570 instead of 1234567.89.

**Cause.** A server-side prepared statement keeps the parameter types that were first inferred. The driver discards it only if its own session changes `search_path` or runs DDL, but another node had renamed the schemas.

**Fix.** Statements are not kept on the server (`prepareThreshold=0`). A comment also names the build, for URLs that set a threshold. That comment was the first fix, but a model tester got the same rounding from a manual `ALTER COLUMN`.

**Cost.** The server plans every statement, which costs a third to a half of the throughput. On a loaded machine, a model tester measured 7.3 and 7.6 s against 3.9 s on 0.2.0 for a rebuild of 50,000 records with one join, and 15.8 to 17.1 s against 10.7 to 12.3 s for 200,000 plain upserts. Release 0.4.0 [keeps them prepared again](../projection-rows.md#prepared-statements).

**Rejected.** A comment that counted the pages made each connection keep 191 MiB of statements.

**Test.** `ProjectionExactnessTest.statementsOfAnotherBuildGetItsParameterTypes` and `JdbcProjectionTest.parameterGetsTheTypeOfAnAlteredColumn`
