# A MySQL failover repeated changes in a verified import

Found by a model tester of connectors, with MySQL 9.6 and Debezium 3.7.1.

**How it showed.** After a failover to a replica, a stream had the history open, paid, open, paid, open, and the cutover reported `verified`.
Redelivered changes that did not cancel out stopped the import with a false gap, or, if they were inserts, at the marker.

**Cause.** A change's request ID included the binlog's file and position, which differ between servers. Only the GTID is the same.

**Fix.** For a generation that begins at feature level 5, the request ID has the GTID, the content, and the number of earlier equal changes in the
transaction. `TransactionChanges` assigns that number. The definition's format version is 4, so that release 0.4.0 does not resume it with other IDs.
The check of the lines after a marker uses the same numbers; it had assumed 0.

**Rejected.**
- Treating a whole GTID as one position. It discards what positions prove on one server, and so refuses ordinary transactions whose changes cancel out.
- Dropping every GTID that was seen. That set must be stored, and says nothing about a transaction that was delivered in part.

**Cost.** Memory for each line of a transaction. A transaction's lines [must be consecutive](import-interleaved-gtid-drops-changes.md). Cancelling changes that recur right after a pause of the connector
can stop the import, because a replica may have the same file name and a higher position. Older generations need `import resync`.

**Test.** `GtidIdentityTest`.
