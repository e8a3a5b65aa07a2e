# A deletion overtakes a subscriber

Found by a model tester of retention.

**How it showed.** A subscriber pauses while a policy expires workflows, and then gets their `DELETED` records without their events.

**Cause.** A cursor exists only in its client.

**Fix.** [Consumer groups](../consumer-groups.md), for which deletions wait. None is possible for a cursor. The cluster's state is the same whether a subscriber is slow, has ended for good, or will restart from an older checkpoint. A deletion that waited for every cursor ever issued would never finish, and one that kept the records would erase nothing. Waiting needs subscribers that register, acknowledge and unregister.

**What the proof leaves open.** It covers a deletion that erases the records. After an expiry with an archive they still exist, so a subscription could deliver them. That was examined and not built. A partition returns `DELETED` records ahead of the cursor's watermark, and cannot read the archive. A subscription would have to hold that record back, read the history through a worker, and store its progress within that history in the cursor, which changes the cursor's format in each client. An unreachable archive would then stop the subscriber. `RetentionTest.cursorGetsTheRecordsOfAnArchivedStream` is expected to fail.

**Cost and limits.** The `DELETED` record's position tells the subscriber how many records it missed, and an archive keeps them. [Refusing the cursor](deletion-overtakes-projection.md) would return none.

**Test.** `FeedTest.expiryAndDeletionWaitForTheGroup` and `ConsumerGroupTest`.
