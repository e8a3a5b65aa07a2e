# A cutover was `verified` although columns were not compared

Found by a model, by reading.

## How it showed

A change log that lacked the last update of a `real`, array or similar column passed as verified. So did one without the `schema` wrapper, for its decimals, bytes and times.

## Cause

The marker has no checksum for some types, and a checksum in another encoding was skipped silently.

## Fix

The marker counts the values of every column. One that has values but no comparable checksum is named in a warning, and the cutover is reported as not verified. A refusal was rejected, because such columns are ordinary. They still have no checksum, so the missing update itself is not found.

## Cost

Such imports report `verified: false`, unless the operator deletes those columns from the marker. A marker from older SQL names none of its `NOT NULL` columns.

## Test

`DebeziumLogTest#columnWithoutAChecksumLeavesTheCutoverUnverified` and `#logWithoutSchemasIsImportedButItsEncodedColumnsAreUnverified`, which replaces a test that expected the wrong answer.
