# The shared write-ahead log

A node hosts between 6 and a few dozen replicas, and its disk manages about 3,000 syncs a second
when three nodes share it. A log per group would divide that among the groups, so all groups share
one log and one `fdatasync` per batch.

## Preparing segments

Measured before the log was written, with a loop of `pwrite` and `fdatasync` (one writer, ext4 on a
virtio disk, median of three). [append-path.md](append-path.md) times the finished log, and adds
`O_DIRECT` and further spares.

| File | 4 KiB syncs/s | 1 MiB syncs/s |
|---|---|---|
| Growing | 2,543 | 518 |
| `fallocate` | 1,663 | 533 |
| Blocks already written | 3,602 | 1,062 |

Zero-filling every segment would double the bytes written, so a log at its retention size recycles
its oldest segment instead. Two full-size files at start would cost 64 MiB per node, which matters
with hundreds of nodes on one machine. Sizes therefore double from 1 MiB, and the spare is prepared
only once the active segment is half full: a fresh node's `wal/` takes 1.1 MiB. If the spare is not
ready, the writer takes an empty file rather than wait.

## Tear or corruption

| Option | Why not |
|---|---|
| Stop silently at the first invalid record | Hides a failing disk, and loses data on a single node. |
| Any valid record after the damage means corruption | The sectors of one unsynced batch persist in any order, so an ordinary power loss would count. |
| Store the synced offset elsewhere | A second write or sync per batch. |

Chosen: each batch starts with a 17-byte marker, written only after the previous sync has returned.
A valid marker beyond the damage proves that the damaged bytes had been durable. It holds the
segment's random salt, so it can be found without valid record lengths, and neither a payload nor a
recycled file's old content can imitate it. The last batch before a crash stays ambiguous; the
restart rule covers that.

After corruption the log keeps a prefix. Salvaging the later records of unaffected groups would copy
less from peers, but a damaged record could have been any group's vote or truncation. A prefix is a
state that the disk really had, which is what the restart rule's argument needs. The cost is that a
flipped bit in an old segment discards all newer ones on that node.

## Idle groups

Copying an idle group's entries forward would need a second write path. Instead the log names the
index that each group must compact to, and every segment repeats each group's vote and checkpoint.
The index in memory is 8 bytes per entry.

## Evidence

`SegmentedLogCrashTest` compares the log with a model over 9,000 crashes at random file operations,
losing random sectors and directory changes. It found no bug, so it was checked with mutations:

| Removed | First failing seed |
|---|---|
| The directory sync after naming a segment | 0 |
| The directory sync after releasing a segment | 0 |
| The sync of recovered segments at start | 1 |
| All but one bit of the salt in record checksums | 65 |

Review found one mistake: entries that recovery dropped after a missing segment were dropped only in
memory, so each later start would have reported the corruption again. Recovery now writes a reset
record.
