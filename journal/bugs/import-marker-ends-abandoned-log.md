# A new import went live at the last marker of an abandoned one

Found by a model, while it fixed [a related bug](import-marker-of-abandoned-import.md).

## How it showed

The log ended with an abandoned import's first marker. A new import was verified there, without an update that the connector had not logged yet.

## Cause

A first cutover accepts a marker without an ID.

## Fix

In a cluster with an abandoned import of a change log, a new import's first cutover has an ID too.

## Cost

This rule was both [too narrow](import-marker-of-aborted-import.md) and [too wide](unrelated-import-voids-marker.md), and has been replaced. An import into another cluster cannot know of the abandonment.

## Test

`DelayedMarkerTest.newImportSkipsTheMarkerOfAnAbandonedOne`.
