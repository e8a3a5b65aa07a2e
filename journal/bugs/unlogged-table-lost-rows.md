# An unlogged table lost its rows without an error

Found by a model tester of projections and their consumers.

## How it showed

After a crash of PostgreSQL, a table from `CREATE UNLOGGED TABLE` lacked a record that `projection wait` confirmed.

## Cause

A crash empties unlogged tables, and the checkpoint is in a logged one.

## Fix

A new build makes the tables and sequences of `createTables` logged, referenced tables first.

For tables of existing builds, and those that are created or made unlogged later, the loss is detected. PostgreSQL documents that each recovery resets its statistics. A checkpoint stores the time of that reset, which is read once per connection. If it changes while the build's schema has an unlogged table or sequence, `error` says that the rows may be incomplete, until a rebuild. As with other incomplete rows, the projection continues and `projection wait` confirms records. A crash before 0.3.0 has committed a page is not detected; the changelog asks for a rebuild.

Rejected: an unlogged marker table would belong to one role, and fail for the others. Converting a filled table rewrites it under an exclusive lock, which would block readers and could exceed the statement timeout, so that was not tried.

## Cost

Such tables write WAL (not measured). A build whose unlogged tables reference each other in a cycle fails with the error of PostgreSQL. A manual reset of the archiver's statistics also causes the report if the schema has an unlogged table, and so does a crash if that table holds only scratch data.

## Test

`ProjectionExactnessTest.unloggedTablesBecomeLogged` and `JdbcRestartTest.onlyACrashWithAnUnloggedTableIsReportedUntilARebuild`, on PostgreSQL 15
