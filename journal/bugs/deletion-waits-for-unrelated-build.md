# A pending build blocked deletions of a type that no build read

Found by a model tester of clients and connectors.

## How it showed

`stream delete` failed after 30 s, naming a projection whose two builds both read another type.

## Cause

The status did not name the live build's type, so any rebuild counted as a change from an earlier type.

## Fix

The status names it, and the deletion compares it.

## Cost

None.

## Test

`BlockedRebuildTest.pendingBuildDelaysNoDeletionOfATypeThatNoBuildReads`
