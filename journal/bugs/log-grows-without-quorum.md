# The log grew without limit while one group had no quorum

Found by a model tester of the replicated store.

**Symptom.** With a retention of 8 MiB, 200 MiB of appends to the other partitions left 129 to 183 MiB of log.

**Cause.** An uncommitted entry cannot be compacted, and segments are released in order.

**Fix.** Once twice the retention size has been written after a group's last entry, a new segment repeats all its entries. An append discards the later entries, so the copy must be complete: a segment gets its name only after its sync, and a copy that meets corruption is invalidated by a new salt.
Entries of purged segments are not copied, or the purge would end too early. The format is unchanged. The reproduction now leaves 7 to 9 MiB.

**Cost.** 4 bytes of memory per entry. The copy delays one commit, and is skipped for a group with more than 256 MiB of entries.

**Test.** `SegmentedLogTest.groupThatCannotCompactPinsNoSegmentAndSurvivesEveryCrash`, and the two tests after it.
