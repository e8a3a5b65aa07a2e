# Nodes write and restore backups

## Problem

In 0.3.0 every record passed through the command: 26 MB/s on two cores, or days for 35 TB. An increment first hashed the whole previous backup,
a split or an interruption started the copy again, and a restore sent every record through Raft. Snapshots were lost, so each first step replayed its whole history.

## What a leader uploads

The first three options were rejected on paper.

| Option | Verdict |
|---|---|
| Its run files | Replicas merge independently and have their own hash seeds, so a new leader shares no file with the old one. A merge rewrites old records, which an increment would upload again. The store's format would become a backup format for good |
| A copy of the state, then the log | Increments are exact, but only while the log reaches back to the previous backup. Every later release would have to keep this level's state machine to restore it |
| Records by log index, with the state derived again | As before. It cannot keep snapshots, and each table needs code of its own |
| **Sorted entries between two replicated markers** | Chosen. A layer depends only on two log indexes, so any replica continues it from a key, also in either half of a split. A new table needs no code |

A marker is a log entry at which every replica ends its memtable. Merges by size do not cross the last four, so the runs after a marker are exactly what changed, deletions included.
Without that, a merge drops a tombstone together with the old entry, and the change is unknowable. Records need no boundary to be correct, because each has its log index; it only saves reading old ones.
A purge, a state transfer or a third of garbage can still remove a boundary. The state is then copied in full, and the records stay incremental.

The marker's random ID also proves that the partition has the previous backup's history, which `HistoryTail` had to infer from records that a deletion could remove.

That proof covered too little at first. A layer of records omits the streams that are deleted when it is written, so it also depends on the history *after* its marker.
A model tester returned the disk to a snapshot between the two. The next increment found the marker, and the backup had a head without records.
Keeping those streams is impossible, because a merge may have dropped them. A second marker from the command could already be on the other history.
So a leader that has seen such a deletion commits a witness after its read: its process's random ID, which no later history can repeat. Each request must find the previous one.
A restore now also compares the heads' positions with the count of its records.

## The cut

The cut of 0.3.0 is chosen afterwards, by lowering log indexes. That is free for records, but a state exists only at the commits that somebody kept.

| Option | Verdict |
|---|---|
| Pause deliveries while all partitions take a marker | Steps wait, for as long as any partition lacks a leader |
| Send the marker's number with each delivery and its answer | It changes the step path of three processes for a rare operation |
| Replay the log from the marker to the cut | A second state machine on the leader, or the log in the backup |
| **Keep a view of every commit for the three rounds, and lower the cut to one of them** | Chosen. A view is two offsets into a memtable. The bulk is uploaded before, so the hold lasts seconds |

The leaders now find the signals in their own commits. They also report refusals, which have no record; 0.3.0 patched those in afterwards.
Deletions and changes of the configuration during the rounds still repeat the choice. The tail from the marker to the cut belongs to one backup, and the next one uploads those seconds again.

## Restoring

| Option | Verdict |
|---|---|
| Large log entries | Every byte is written to the log, flushed and merged |
| The leader builds the state, and its followers copy it | The leader's network carries it three times, and one disk holds the only copy after the entry commits |
| **Each replica builds it in a staging store, and one entry adopts it** | Chosen. The nodes verify every piece before the cluster changes. A replica without the staged state treats the entry as corruption, and copies a peer's |

The staged store is durable before the entry is proposed, on a majority. It is not part of the replica's own store, whose restart deletes unlisted runs.

## Steps during a backup

One node on one core, at 300 steps/s, during full backups of 0.3 to 0.8 GB to its own disk. The machine's other cores were saturated, and no run was audited. Without a backup, p99 was 10 to 20 ms.

| Uploads | p99 of each backup, ms | Slowest step, ms |
|---|---|---|
| Sleep so as to use a third of the core | 54, 45, 89, 42 | 231 |
| The same, to tmpfs | 57 | 104 |
| Their threads at niceness 10 | 20, and 17 to tmpfs | 41 |
| **Only reading and hashing at niceness 10** | 34, 24, 28 | 100 |

The disk was the first suspect, but the cause was the CPU time of each piece. Whole threads were not chosen, because a thread that they start inherits the niceness: one of the store's flushes, or a carrier of virtual threads.

## Bandwidth

A partition's pieces were read, hashed and written in turn. In wall-clock profiles, an upload waited 56% of its time for the encoding and 43% for the write, and a restore spent 41% reading and hashing.
Both now prepare the next piece during the write. Three alternating runs of 2 GB, with one node on 3 cores of a saturated machine; the newer build also had unrelated changes:

| | Before | After |
|---|---|---|
| Backup, s | 9.4; 9.7; 7.1 | 5.6; 7.1; 5.7 |
| Against the disk | 0.14; 0.17; 0.18 | 0.22; 0.22; 0.22 |
| Restore, s | 7.6; 10.1; 8.2 | 6.3; 6.8; 6.7 |
| Against the disk | 0.19; 0.18; 0.18 | 0.22; 0.25; 0.21 |

The goal of 0.5 is missed. At this size it allows about 3 s, of which a command without data takes 1.8. SHA-256 is the largest CPU cost, and the backup also reads from the disk that it writes to.
Six runs of 7 GB on 32 cores timed out on a contended host. The latency of steps during a backup was not measured again.

### Several pieces in flight

A backup of 1.8 GB costs a node 6 s of CPU time, and 10 s when the virtual machine has to fault in new page cache. In a profile of the latter, writes were 22%, reads 16%, SHA-256 16%, collections 10% and the piece's final copy 5%.
The command needs 1.9 s on busy cores before its first backup request, for loading 5,000 classes; the requests of a backup without new data take 0.5 s.

One thread read and hashed, so two partitions used two cores. Hashing and writing now overlap for up to four pieces, and so do a restore's reads. Three alternating runs on 32 idle cores, with a disk of 1.9 to 2.2 GB/s:

| | One piece in flight | Up to four |
|---|---|---|
| Backup, s | 4.19; 4.30; 3.97 | 3.36; 3.54; 3.54 |
| Against the disk | 0.21; 0.22; 0.20 | 0.24; 0.25; 0.25 |
| Increment of a tenth, s | 2.12; 2.32; 2.02 | 2.07; 2.28; 2.00 |
| Restore, s | 4.65; 4.77; 4.46 | 4.46; 5.12; 4.46 |

On 3 saturated cores the backup gained nothing, and neither did evicting each written piece from the page cache, which was removed. The restore gained nothing anywhere: its reads were not the limit on a local disk. They may be with S3, which was not measured.

**The goal of 0.5 is still missed.** At this size it allows 1.7 s, which is less than an increment takes. The difference between the full backup and the increment gives 1.05 to 1.28 GB/s, or 0.52 to 0.62 of the disk, which is an extrapolation to large backups.
The same subtraction leaves a restore about 0.35. One thread per partition copies, checksums and writes its runs, and waits for each direct write; overlapping those is the next step.
SHA-256 ran at about 1.3 GB/s per core, so at half of such a disk it alone would take four fifths of a one-core node.

### Reads of an increment

At 15M records, the stores read 2.83 times the new bytes during an increment. The benchmark counts all their reads, after it has evicted their files.
By thread, in one node with 1.5M records and increments of about 45 MB, the backup's encoders read 33 and 22 MB. The threads that answer queries read 74 and 16 MB; in a profile, their requests were reads of histories, as the background replay sends.
The run at 15M was not divided in this way, and the benchmark was left as it is.

## Checking the chain

An increment cannot both read every earlier file and read at most twice the new bytes.

| Option | Verdict |
|---|---|
| Compare the sizes, and read the files that are newer than their manifest | The default of 0.4.0, now `--skip-verification`. It misses silent corruption, after which every later backup is unrestorable, and exits with 0 |
| Read a bounded part in turn | Rejected on paper for increments: with 1% of new data, 100 backups could succeed on a corrupt chain. The shipper does this, since it cannot read everything each second |
| Trust a bucket's own checksums | A listing does not show that an object is still readable |
| **Read every file that the new backup needs** | Chosen, as in 0.3.0. An exit status of 0 means that the backup was restorable |

## Directories that nodes do not share

Requiring a shared directory would break every cron job of 0.3.0. A node first looks for a probe that the command has written, and otherwise returns the piece in its answer.
The same path covers missing S3 credentials and a failed upload.

## Wrong guesses

- A count of loaded pieces was taken to mean the same to every command. After a split of the empty target it counts another list, and a resumed restore skipped records. A staging session now belongs to one slot range.
- A node that restarted between the adoption and the activation never became ready. The replica that lacked its staged state was suspected, but had copied its peers within a second. The worker was waiting to preload releases from partitions that answer no query.
- A test that showed an increment of three times the new bytes was blamed on garbage merges. The test had miscounted. The rule that came of it, to reclaim the runs before a boundary first, stayed because deleted tasks do accumulate over many increments.
- Writing the data was expected to be the cost. In a profile of one node, SHA-256 was 40% of a backup's Java samples and 30% of a restore's. CRC32C would be faster, but cannot name files.

## Not done

- `backup verify` reads everything in one process.
- A layer is read through the page cache, and one partition's is read by one thread.
- An index lists every piece, and is written again by each backup: about 6 KB for each GB.
- Chains are never merged, so a location grows until it is replaced.
- A restarted node builds its unfinished partitions from the start.
