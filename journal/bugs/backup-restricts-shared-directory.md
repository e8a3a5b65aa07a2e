# `backup create` locked other users out of a shared directory

**How it showed.** The command set any directory of its user to mode 700, whatever else it held.

**Fix.** New files are private anyway, so only an empty directory, or one with a readable backup of an early release, is restricted.

**Tests.** `BackupLocationTest`.
