# The cursors of a search index and of a retention policy kept a deleted stream's ID

Found by a model reviewer, who listed the tables that `TableErasureTest` did not fill.

**How it showed.** With stored cursors at a stream, its ID was in `SEARCH_PROGRESS` and `RETENTION` after its deletion, so a purge kept it.
A running scan overwrites its cursor at once, but that of a policy which is removed during its first scan stays.

**Cause.** Each cursor is the key of the next stream, of any type.

**Fix.** From feature level 5, a deletion rewinds each such cursor: an index's to the start of the slot or window, and a policy's to the first stream. Both scans are idempotent.

**Rejected.** Rewinding whenever a batch stores a deleted stream's ID. A window with over 16 MiB of deleted streams would never end.

**Cost.** Each deletion command reads both tables. A batch in flight, or the other half of a split, can hold the ID until its next batch; the reference lists that.

**Test.** `TableErasureTest`.
