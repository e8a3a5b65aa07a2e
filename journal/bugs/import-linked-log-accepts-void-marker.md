# A linked change log hid an aborted import

Found by a model tester of imports.

## How it showed

An import of another table read the same log through a symbolic link, and completed at a void marker. Tests showed the same for an import that
had requested its cutover before the other's abort, and for an earlier copy of a completed import's log.

## Cause

[The earlier rule](unrelated-import-voids-marker.md) compared the texts of paths, exempted a completed import, and ran only at the request for a cutover.

## Fix

The marker decides, not the log. One without an ID is skipped if another import of a change log has ended a cutover, and the marker names one of
that import's tables or no table. The importer checks this just before it accepts the marker, and then gives its cutover an ID, names the other import and asks again.
The request for a cutover uses the same rule for the import's own tables, so that the writers do not wait for SQL whose marker would be skipped.

| Rejected identity of a log | What it misses |
|---|---|
| The real path or the inode | A copy, and another host |
| The first bytes, or the tables of its events | A filtered copy, and a `pinlog.fence` message, which reaches every connector of its database |

## Cost

After any ended cutover of a change log, a marker with neither `tables` nor `cutoverId` no longer serves any import of that cluster. The line of `marker-sql` still does.
An abort cannot undo the cutover of another import that has accepted the marker, and another cluster cannot know of it.

## Test

`DelayedMarkerTest#importSkipsTheMarkerOfAnotherImportsAbortedCutover`, `#abortOfAnotherImportVoidsTheMarkerOfARequestedCutover`,
`#importSkipsAMarkerThatAlsoHasTheTablesOfAnAbandonedImport` and `#importSkipsAVoidMarkerInAnEarlierCopyOfACompletedImportsLog`.
`#abandonedImportOfAnotherSourceVoidsNoMarkerWithTotals` and `MappingVerificationTest` now use markers with row counts, and have the same assertions.
