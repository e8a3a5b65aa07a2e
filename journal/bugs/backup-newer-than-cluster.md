# A newer backup failed halfway in an older cluster

Found by a model tester of the operator's tools.

## How it showed

A backup with a deletion failed with `INTERNAL` in a cluster of 0.1.0, which then refused the correct backup.

## Cause

Nothing recorded or compared the feature level, and the format version had stayed 1.

## Fix

The manifest names the cluster's level, and a restore refuses a target below it before any command. For a manifest without a level, a restore into level 1 reads the files first. From level 3 the format version is 2, so older commands refuse the backup. Below it the version stays 1, because an operator who rolls back needs the old command to read the directory.

## Cost

A backup of a higher level is refused even if it uses nothing of that level. The command of 0.1.0 still accepts a backup of level 2.

## Test

`BackupLevelsTest`, `BackupFailureTest`.
