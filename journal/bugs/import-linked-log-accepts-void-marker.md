# A linked change log hides an aborted import

Found by a model tester of imports.

## How it showed

An import of another table read the same log through a symbolic link, and completed at a void marker.

## Cause

By reading: `ChangeLogSource` compares the texts of paths.

## Fix

Not fixed, and no change was tried.

## Cost

None.

## Test

`verification/known-issues/standbys/linked-log-accepts-void-marker.py`, which is expected to fail.
