# A deleted stream's ID stayed in its handoffs

Found by a model tester of the core.

**How it showed.** After the notice period and a purge, a state run of every node had the ID.

**Cause.** The keys of the last 65,536 handoffs held the IDs, and so did the ring that orders them. Both halves of a split keep that ring.

**Fix.** From feature level 3, the key of a stream's handoff holds hashes, and a deletion removes the stream's handoffs. A [conversion in batches](finalization-converts-all-handoffs.md) rewrites the stored keys, and drops those of deleted streams.

**Cost.** One more scan of a prefix in each deletion, and one pass over at most 65,536 entries in each partition at the upgrade.

**Rejected, or still open.** Searching the ring in each deletion would miss the copy in the other half of a split.

**Test.** `StreamDeletionTest.thirdLevelKeepsNoIdOfADeletedStreamInItsHandoffs`
