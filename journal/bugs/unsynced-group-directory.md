# A retry skipped the sync of a new group's directory

Found by a model tester of power failures.

**Symptom.** All nodes were killed between the `mkdir` of a split's group and the fsync of `groups`. They restarted and acknowledged 40 appends. After a simulated
power failure, 20 were on no disk. This needs a file system on which one directory's fsync does not commit the others.

**Cause.** `DiskDirectory.open` synced the parent only if it created the directory itself.

**Fix.** It also syncs an existing directory and its parent. The former covers a manifest that was renamed just before a kill.

**Cost.** Two fsyncs for each directory that is opened.

**Rejected.** Syncing unconditionally: a read-only backup, or a data directory below an unreadable parent, could not be opened.

**Test.** `DiskDirectoryTest`, which records the fsyncs with JFR.
