# Keeping consumers consistent with the logic

Nothing here was benchmarked. The options were rejected by counterexample or by reading the code.

## Watermarks that fell

A poller saw 17,341 and then 17,330, under load with takeovers. The takeovers were a false lead: no handoff is needed. With no unapplied record, a status read reported the end of the log. Once a record arrived, the next read reported the runner's cursor, which was behind that. A handoff added a second path, because an idle cursor advanced only in memory.

| Option | Outcome |
|---|---|
| Remember the highest reported watermark | Lost in a handoff. |
| Report the index before the first unapplied record | A pure function of stored state, so it is monotonic. But the change feed reads windows in stream order, and finding that record can scan a whole run for each status read. |
| Store every idle advance | Each write is a log entry to pass, so an idle projection would write forever. |
| Report only the stored watermark | Chosen. An idle watermark no longer follows other stream types, and `lagMs` says whether rows are current. A read needs no write either, which fixed reads on full disks. |

A JDBC projection stores its watermark in the database, so a new owner reported 0 during an outage. The partition now keeps a copy, at the cost of one write for each page that has records.

## Rows that fell after a second split

A parent kept one inherited build. A second split, before the first one's rows were deleted, discarded the live build and served the older one: 74, then 39. Replacing the older build instead is wrong while the first child is still behind, and the parent cannot know without asking it. It now keeps a build for each split, and the client decides from the innermost slot range outwards.

Three more paths led to the same symptom. Rows in a partly read window are ahead of their watermark, so the halves must reach the window's end. A split during a change of version inherited nothing. A slow read could see a child before it caught up and the parent after the deletion; the parent now reports what was reached, and the client reads again.

## Events after a completion

The record stores how many upcast events were applied and how many were dropped. With only the first count, every consumer would load the writer's release for every completing record, only to learn that nothing was dropped. The field needs no feature level: the store keeps a record's body as opaque bytes, and the digest does not cover it.

The counts refer to the writer's upcasters, so truncating the consumer's own result is wrong when a later upcaster splits the events again. Consumers truncate the writer's result and convert that. Records without counts, and streams that another release has taken over, are replayed, but only if the input yields several events.

An input that was also downcast lost its new fields that way: a batch in EUR reached the projector with the upcaster's default, USD. The original is now split too, and its events replace the writer's if their names agree one by one. Without an upcaster from the original shape, no part of it corresponds to the applied events. Delivering it whole would count the dropped ones, and an error would stop the projection for a record that nobody can repair.

## JDBC tables after a restore

The first guess was that a restored cluster has a new ID. The ID is a hash of the first cluster map, so a restore on the same addresses keeps it, and only a cursor inside the restore's gap shows the loss. With a new ID, replacing any other cluster's checkpoints would let an unrelated cluster, or a trial restore, empty production's tables.

| Option | Outcome |
|---|---|
| A restore records its source, and replaces the tables once their checkpoints have not changed for 5 s | Built first, then deleted. A trial restore emptied production's tables during any outage of production. On the same addresses, it fenced production at once with its higher epochs |
| A session lock that shows the previous cluster | Not built. It has the same failure, and a dead host's connection can stay open for hours |
| Each restore has a random ID, and only an operator's command replaces the tables | Chosen. No observation tells a trial from a recovery |

The first test with disk snapshots found a silent error. The only check was that the checkpoint does not exceed the log, and a restored log grows past it. The tables then kept the lost records and skipped the new ones. A checkpoint now names its last record, and a new owner checks that record and that none follows it below the watermark. The watermark that the partition stores bounds the scan. Writing a bound to the partition before each commit would also work, but each write is a log entry to pass, so an idle projection would never stop writing.

One case is not detected: the checkpoint is inside a window of a backlog that extends past the snapshot, none of the lost records was applied yet, and the log has grown past the window before the check.

## Dependents of a replaced schema

Listing kinds of dependents, as for views, misses the next kind. The check computes the schema's members from `pg_depend`, and refuses if anything else depends on one.
