# Backup and restore

## Problem

A backup must be online and incremental, and restore into a cluster with another identity. Records contain their epoch and log index
and must not change, but a new cluster's Raft log starts at 1.

From feature level 4, [layers](backup-layers.md) replace what the next section chose. The rest holds for both.

## What to copy

These options were compared on paper; only the last was built.

| Option | Verdict |
|---|---|
| Copy RocksDB files | Needs access to every node's disk, and compaction rewrites files, so increments are large. |
| State export, as for a new replica | Exact, but always full. It pins a view on one leader for the whole copy, and a failover restarts it. |
| Records through the subscription query, plus the little state that records do not determine | Incremental by log index, stateless in the cluster, and unaffected by failover. |

The restore passes each record through `StreamWriter`, which derives heads, pins, tasks and counts, and it refuses a record that would be
stored differently. `RandomCommandTest` restores each of its random histories and compares the tables. The cost is that snapshots and
projection rows are recomputed, and that every record goes through Raft.

The change index has one value per log entry, written at commit. A restore batch can end inside an original log entry, and the next
commit would then overwrite the first part, which subscribers would never see. `resumeLogEntry` reloads that part; appends do not call it.

## Log indexes

Starting the new Raft log at a high index would have touched bootstrap and the restart rule. Instead, the partition adds an offset from its
catalog to the Raft index. An append pays one addition and one flag test.

The first idea was an offset equal to the backup's log index. That is not enough: the old cluster runs on after the backup, so one of its
later epochs could equal a new one, and a subscriber with a later watermark would silently skip new records. The offset is 2^40 higher
(3.5 years at 10,000 entries/s), and a cursor inside the gap is refused.

## The cut

Independent cuts lose signals between workflows: if the receiver is cut before the delivery and the sender after its confirmation, nothing
sends the signal again. Pausing all partitions would break the handoff bound. The backup instead reads every partition's log index in three
rounds, and examines the records between the first and the third. Starting from the second round, it lowers the cut below each record
whose dependency is excluded. The real state between the first two rounds is consistent, so the result never falls below the first round.

## Measurements

`scripts/bench backup --streams N --seed 1 --heap 2g`, on the backup code of 2947c6b applied to 1a0dedf. Three local nodes for each cluster,
all on one shared 32-core machine and one disk, at a load average of 51 to 84. One run each, with no writes during the commands.
Times include the start of the command's JVM.

| N | Steps of 512 bytes | Full backup | Incremental, 10% more | Size of both | Restore of both |
|---|---|---|---|---|---|
| 100 | 10,000 | 3.0 s | 2.5 s | 5.0 MB | 4.3 s |
| 10,000 | 1,000,000 | 14.8 s | 4.0 s | 497 MB | 17.2 s |

The audit of the restored cluster found all 11,000 and 1,100,000 acknowledged steps with their epochs and digests.
Neither command was profiled, and a backup's effect on step latency was not measured.

## Not done

Restore into another partition count (the log indexes of merged partitions would collide), resuming an import, and pruning old backups.

## Effect keys after a restore

An effect's idempotency key first depended only on its stream, position and decision index. After a restore, a
different payout decided at a lost position would have reused a key that the bank had seen, and been dropped
silently. The key now also covers the handler name and the request. Using the step's digest was rejected: it
includes the time, so resending a lost signal would always get a new key and pay twice.

A request that contains the time still gets a new key. Deriving the key from the signal's request ID instead was considered, not built:
a signal that is resent under a new ID would then pay twice, and the same signal on another state would send another request under a used key.

## Business keys

No derived key works, so `scheduleEffect` accepts one. The idempotency key hashes it with the stream and the handler.

| Option | Outcome |
|---|---|
| Hash the business key into the digest | Rejected. That needs engine version 2 for one field. Replay already compares whole decisions; the two comparisons with a shadow used only digests, and now compare decisions too. |
| Encode it in the decision's name, which the digest covers | Rejected. Every reader of a handler's name would have to parse it. |
| Require a key in every new logic version | Rejected. A notification needs none, and a program of 0.3.0 must keep working. |
| Let a takeover add keys, by ignoring them in the replay | Rejected. A backup from before the takeover would decide the lost payment again under the old kind of key. |
| Run only the first effect with a key | Rejected. It needs every key for the life of a stream, and the receiver must deduplicate anyway. |

Kept results were cached by idempotency key, which two tasks can now share, so they are cached by task.
The example's version 1 has no key, because its stored histories must replay. Undoing a migration after a payout of version 2 therefore needs `--skip`.
