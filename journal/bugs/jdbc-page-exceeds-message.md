# A JDBC projection never applied a backlog of many statements

Found by a model tester of clients and connectors.

## How it showed

With 150 statements per record, a projection never caught up after an outage of its database.

## Cause

A page always had up to 1,024 records, and its statements exceeded the 64 MiB that a handler process may return.

## Fix

The handler process abandons a page of several records at about 8 MiB of statements, and the runner halves it.

## Cost

Each page of such a backlog is first projected in part, up to ten times.

## Test

`JdbcProjectionTest.pageWhoseStatementsExceedAMessageIsDivided`, which failed before the fix.
