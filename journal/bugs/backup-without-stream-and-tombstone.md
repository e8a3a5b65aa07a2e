# A slow backup had neither a stream nor its tombstone

**Found by** a model tester of the operator's tools.

**How it showed.** A partition's first deletion fell between the start of a full backup and its cut, and the notice period ended before the copy. The restored cluster applied an old request ID again at position 0.

**Cause.** Without an earlier deletion, the copy's cursor was that of a new subscription, which skips trimmed notices silently.

**Fix.** `ClusterReader.readChanges` never sends such a cursor. The copy gets `DELETIONS_MISSED`, and its next attempt copies the tombstones.

**Cost and limits.** None.

**Test.** `ClusterReaderTest`.
