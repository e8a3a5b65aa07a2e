# An unlogged table lost its rows without an error

Found by a model tester of projections and their consumers.

## How it showed

After a crash of PostgreSQL, a table from `CREATE UNLOGGED TABLE` lacked a record that `projection wait` confirmed.

## Cause

A crash empties unlogged tables, and the checkpoint is in a logged one.

## Fix

A new build makes the tables and sequences of `createTables` logged, referenced tables first. Still open: tables of existing builds, and those that are created or made unlogged later. Converting a filled table rewrites it under an exclusive lock, which would block readers and could exceed the statement timeout, so that was not tried.

## Cost

Such tables write WAL (not measured). A build whose unlogged tables reference each other in a cycle fails with the error of PostgreSQL.

## Test

`ProjectionExactnessTest.unloggedTablesBecomeLogged`
