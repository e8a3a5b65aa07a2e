# A backup succeeded on a damaged chain

Found by a model tester of the documented limits.

## How it showed

With one bit flipped in an earlier record file, `backup create` exited 0, and the new backup could not be restored.

## Cause

It compared only the sizes of the files that it reuses.

## Fix

It verifies their SHA-256 first, and fails on a mismatch.

## Cost

Each increment reads all files of the previous backup. From feature level 4 it [reads only those that were modified later](../backup-layers.md#checking-the-chain).

## Test

`BackupFailureTest`.
