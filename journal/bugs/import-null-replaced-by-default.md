# A NULL that Debezium logged as a default was verified

Found by a model tester of imports.

**Symptom.** With Debezium's defaults, NULL in a column with `DEFAULT now()` was imported as 1970-01-01, and the marker matched.
So it did for `real`, `time` and `interval` columns.

**Cause.** The checksums count the epoch as NULL, because MySQL's zero dates become the epoch, and some types have no checksum.

**Fix.** The marker also counts the values of each nullable column, whatever its type. More imported values than that stop the
cutover, with the converter setting in the message. Fewer are accepted, because Debezium omits columns of unknown types and turns
zero dates into NULL.

**Cost.** One more total per column, and 16 bytes per value of an inserted or deleted row in the feed. Imports that started below
feature level 3 have no such totals until they are resynchronized, and tables with declared partial images stay unverified.

**Rejected.** Giving the epoch a checksum breaks zero dates, and does nothing for the other types.

**Test.** `FenceMarkerTest.nullThatWasLoggedAsADefaultStopsTheCutover` and
`PostgresValueTest.markerCountsTheValuesOfEveryColumn`.
