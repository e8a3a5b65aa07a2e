# A deleted sender's ID stayed in a refusal that nothing could delete

Found by a model tester of retention.

**How it showed.** After the notice period and a purge, the list of refused deliveries still had the sender.

**Cause.** A refusal is stored under its receiver. That receiver had never started, so its deletion failed with `NOT_FOUND`.

**Fix.** From feature level 3, a receiver that has only refusals can be deleted.

**Cost.** The receiver's ID can then never be used, like any deleted ID.

**Rejected, or still open.** Removing the refusal without a tombstone would let a delayed attempt apply the signal. For the same reason as this bug, the refusals by a deleted receiver are not stored or listed: nothing could delete their payloads and sender IDs. Each sender records its own.

**Test.** `StreamDeletionTest.thirdLevelDeletesAReceiverThatHasOnlyRefusals` and `ErasureTest.receiverThatHasOnlyRefusalsCanBeDeleted`
