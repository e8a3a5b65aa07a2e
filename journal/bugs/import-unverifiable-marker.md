# A cutover went live although its marker could not reveal a missing update

Found by model testers of connectors and markers.

## How it showed

A log lacked an update of an array, or one that exchanged values between an entity's rows without an integer `id`. The workflows went live with the old
values, and only the status said "unverified". After an operator had deleted a mismatching column from the marker, it even said "verified".

## Cause

[The earlier fix](import-unchecked-columns.md) only warned, and the importer compared only the columns that the marker named.

## Fix

Such a marker stops the importer before any bucket is live, and the error names the tables and columns. `cutover.allowUnverified` accepts the same marker, as not verified.
An imported total that belongs to none of the marker's columns also leaves the cutover not verified.

## Cost

These tables are ordinary, so their imports need the setting. Without it, the writers stay stopped until the importer is started again; the SQL need not be repeated.
With it, the missing update itself is still not found. No checksum for the other types was tried.
The case `connectors/child-rows-stop-cutover.py` shows the stop for a complete log.

## Test

The tests of `FenceMarkerTest` and `DebeziumLogTest` that call `assertCutoverNeedsOverride`, and `FenceMarkerTest#columnThatTheMarkerOmitsLeavesTheCutoverUnverified`.
`DebeziumLogTest` expected "verified" for markers with deleted columns, and now removes those columns from the log too.

Resolved by [the rules of a cutover](../import-cutover-rules.md).
