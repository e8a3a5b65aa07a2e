# A standby was promoted with a corrupt store

**Found by** a model's review of the documented faults.

**How it showed.** A changed byte in the store that follows the primary went unnoticed until a read after the promotion. So did a cut that lacks a record, which a restore refuses.

**Cause.** That store is no replica's until the promotion, so no scrub covered it.

**Fix.** Each node reads these stores in the background, and again at the promotion. It loads a corrupt one from the location again. Both scrubs compare the number of records with the heads, and a difference becomes the replica's problem, which stops a promotion.

**Cost and limits.** The promotion waits at most 2 s for its scrub, so that of a large store is partial. A chain omits the records of streams that were deleted after its marker, so the background scrub compares no heads while a deletion follows the marker.

**Test.** `FollowedStoreTest`.
