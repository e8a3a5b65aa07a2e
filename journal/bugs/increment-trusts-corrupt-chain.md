# An increment succeeded on a silently corrupt chain

**Found by** a model's review of the documented faults.

**How it showed.** With one bit of an earlier piece changed, and its size and modification time kept, every later `backup create` exited with 0. None of those backups could be restored.

**Cause.** Release 0.4.0 read only the files that were newer than their manifest, so that an increment reads at most twice its new bytes.

**Fix.** An increment reads every earlier file that it needs, as 0.3.0 did. `--skip-verification` selects the behavior of 0.4.0. [The options](../backup-layers.md#checking-the-chain).

**Cost and limits.** By default, the command reads the whole previous backup for each increment.

**Test.** `BackupFailureTest`, whose corruption now keeps the modification time.
