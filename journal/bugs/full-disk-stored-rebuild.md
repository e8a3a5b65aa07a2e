# A full disk stored a rebuild that it could not finish

Found by a model tester of operations.

**How it showed.** Below the disk's reserve, `projection rebuild` failed as stalled but stayed, and deletions and purges waited for it.

**Cause.** Since 49d663b7 a full group admits a write that only replaces a checkpoint, and the start of a rebuild is one.

**Fix.** A rebuild first registers the projection's name again, which a full group refuses with `DISK_FULL`. The policy is unchanged, because the deletion of an empty build is also only a checkpoint.

**Cost and limits.** One more write for each partition of a rebuild. By reading, a build that was pending before the disk filled, or that a deploy adds, still stalls in the same way; docs/known-issues.md lists it.

**Test.** `BlockedRebuildTest.fullDiskRefusesARebuildAndAdmitsADeletion`.
