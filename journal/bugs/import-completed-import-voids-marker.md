# A completed import voids the marker of another log (necessary)

Found by a model tester of imports.

## How it showed

An import of `east.jsonl` was abandoned, resynchronized and completed. An import of `west.jsonl`, with equal table names, then asked for a new marker.

## Why it stays

The second log had the rows of the first, and a marker without an ID. So does a copy of the first log that ends with the abandoned cutover's marker,
and that copy lacks every later update. No importer can tell them apart, so exempting a completed import [lost updates](import-linked-log-accepts-void-marker.md).

## Cost

The operator appends a marker with the ID that the request quotes.

## Test

`DelayedMarkerTest#importSkipsAVoidMarkerInAnEarlierCopyOfACompletedImportsLog`, which failed with the exemption.
