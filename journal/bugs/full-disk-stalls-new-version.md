# A full disk stalls a pending build, and the deletions that wait for it

Found by a model that read the code.

**How it showed.** A projection's new version was pending when the disk filled. A deletion waited for it, and the partition's log kept growing into the reserve.

**Cause.** A deletion waits until every build has stored the stream's rows, which a full group refuses. After each refusal the runner reloaded its checkpoint, and the live build then stored it again.

**Fix.** Partial. `DISK_FULL` stores nothing, so the runner keeps its checkpoint, and the retries write no log entry.

**Cost.** None.

**Rejected, or still open.** The deletion still waits for space. A patched node that admitted a build's rows on a full disk let it succeed, but a build of 200 large rows grew the stores from 37 to 74 MiB below the reserve. Nothing bounds that, and elections and the merges that reclaim deleted streams need the reserve. Deleting first would leave the new version without the stream's rows for good.

**Test.** `BlockedRebuildTest.buildThatWaitsForDiskSpaceWritesNoLogEntries`. `verification/known-issues/retention/full-disk-stalls-new-version.py` is expected to fail.
