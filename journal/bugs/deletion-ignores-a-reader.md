# A deletion did not wait for a reader

Found by model testers of projections and of imports.

**How it showed.** A projection became incomplete for good after the deletion of a plain stream that was being written, or of an archived workflow while a build read the archive. A consumer group lost the records of an abandoned import's stream.

**Cause.** Each kind of stream had its own exception: the command ignored a plain stream's record count, the worker checked no projection for a stream without stored records, and an abandoned stream returned before the check of groups.

**Fix.** Every kind needs every holder's consent, and from feature level 5 the command verifies what the worker has checked.

| Holder | Plain | Workflow, imported | Abandoned | Archived |
|---|---|---|---|---|
| Live or pending build | Watermark, after a fence of the writer | Watermark | Watermark | Watermark above 0, before the copy is removed |
| Build that starts after the check | Configuration index | The same | The same | Starts as after the deletion |
| Record after the check | Record count | Record count | Read-only | None |
| Consumer group | In the command | The same | The same | Held the expiry |
| Task | None | In the command | None | Held the expiry |
| Sender | None | Checked by the worker; record count | None | Held the expiry |

A policy deletes only closed workflows, and already sent the record count and the configuration index.

**Rejected.** Comparing the record count alone lets a busy writer starve the deletion. Fencing first takes the stream from its writer even if a stopped projection then refuses the deletion. Making an archived stream wait after its copy is gone would deadlock with the build that needs that copy.

**Cost.** With a projection, the deletion of a plain stream needs a handoff, and its writer sees `STALE_EPOCH` before `STREAM_DELETED`.

**Test.** `DeletionConsentTest`, which enumerates the kinds against builds and groups, and `StreamDeletionTest` for tasks.
