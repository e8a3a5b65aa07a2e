# A completed import voids the marker of another log

Found by a model tester of imports.

## How it showed

A new import with equal table names waited for a new marker.

## Cause

By reading: `SharedLogs` counts the former configurations of a completed path.

## Fix

Not fixed, and no change was tried.

## Cost

None.

## Test

`verification/known-issues/standbys/completed-import-voids-marker.py`, which is expected to fail.
