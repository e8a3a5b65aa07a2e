# A deletion overtakes a subscriber

Found by a model tester of retention.

**How it showed.** A subscriber pauses while a policy expires workflows, and then gets their `DELETED` records without their events.

**Cause.** A cursor exists only in its client.

**Fix.** [Consumer groups](../consumer-groups.md), for which deletions wait. None is possible for a cursor. The cluster's state is the same whether a subscriber is slow, has ended for good, or will restart from an older checkpoint. A deletion that waited for every cursor ever issued would never finish, and one that kept the records would erase nothing. Waiting needs subscribers that register, acknowledge and unregister.

**An archived stream.** The proof covers a deletion that erases the records. After an expiry with an archive they still exist, so a subscription now delivers them before the `DELETED` record.
A partition returns that record before its scan skips the stream. The request's cursor therefore tells which records are unread: those above its watermark, except the ones in its window that precede its key. `ArchivedChanges` reads them through a worker, and stores its position in that history in the cursor. HTTP and gRPC cursors are opaque, so only the Java client changed.

Two details needed the partition. A page with `max_log_index` skipped a stream and withheld its `DELETED` record, so the watermark passed unread records. And a new cursor gets the applied index, before which it reads no archive.

**Rejected.** Reading the archives for a new subscription too. It would begin with up to seven days of expired streams, at the end at which their `DELETED` records are being removed, and so be refused again and again.

**Cost and limits.** One read of the archive for each stream and MiB, in sequence within a partition. An unreachable archive stops that partition of a subscriber that is behind. A group that opts out of holding deletions reads no archive. For an erased stream, the `DELETED` record's position tells the subscriber how many records it missed. [Refusing the cursor](deletion-overtakes-projection.md) would return none.

**Test.** `FeedTest.expiryAndDeletionWaitForTheGroup`, `ConsumerGroupTest`, `ArchivedChangesTest`, `RunStoreTest.cursorTellsWhichRecordsItsScanHasPassed` and `RetentionTest.cursorGetsTheRecordsOfAnArchivedStream`.
