# Scrubbing, replica comparison, and full and slow disks

## What a second reading of the storage code found

None of these lost an acknowledged write of a replicated group.

| Finding | How it was found | Fix |
|---|---|---|
| During a write stall, RocksDB answers a non-blocking flush with `TryAgain`. We treated that as fatal, so overload could stop a node. | RocksDB's `FlushMemTable`; then reproduced with compactions held back | The flush is repeated later. |
| A MANIFEST truncated before the record of the second column family gives `InvalidArgument`, not `Corruption`: the node failed at every start. | Truncating each file at every 13th offset | Treated as corruption |
| A failed background flush is reported by the next write. An idle store never reported it, and pinned the shared log. | Reading | A flush request submits an empty batch. |
| A log segment in which a read had found corruption stayed on disk, so the next restart discarded everything after it. | Reading | The segment is released like one beyond the retention size. |
| An unreadable sector in a table file or a JAR was an I/O error, so it was never repaired. | Reading; the fix has no test | Treated as corruption |
| The only replica of a group waited for ever if its store opened behind its log. | Reading | The node stops. |
| The leader balancer returned leadership to a node that had given it up for a slow disk, and a stall of all disks moved leadership because the leader noticed first. | Reading | See below. |

Still open:

- RocksDB takes some damage to a MANIFEST for a torn tail, opens an earlier state, and deletes the
  later table files. With peers that is an old disk. The only replica of a group loses those files.
  The [run store](run-store.md) closed this: its manifest is one checksummed file.
- After a failed fsync, Linux can keep the unwritten pages as clean. A node restarted without a
  reboot reads them as valid, and finds the damage only once they are evicted. It counts as one
  damaged disk.

## Comparing replicas

| Option | Verdict |
|---|---|
| A running hash, updated by each write | Costs time on the apply path, and covers what was written, not what is stored. Not built. |
| A log entry that makes every replica take a snapshot | A restart would replay old entries and pin snapshots that nobody reads. Not built. |
| The leader first tells the voters a random marker ID, then appends it | Chosen. An ordinary entry costs one comparison. |

The hash does not replace reading the files: a test that flips a bit under a warm block cache reads
correct data. Each table file therefore gets a reader of its own. The first MANIFEST check could not
fail, because the Java binding of `listColumnFamilies` returns an empty list instead of the error.

A replica does not start its own repair when a scrub finds a bad block. It would stop counting
towards quorums, so with another node down one cold block would cost the group's availability.

A divergent replica is marked on disk, since a restart would otherwise let it lead again. Its files
are kept, since a divergent leader can copy its state to a follower and so make the majority wrong.

Three local nodes scrubbed 765 MiB in 17.8 s, which is 14 MiB/s each against the limit of 16 (one
run, load average 34).

## A full disk

| Option | Verdict |
|---|---|
| Exit on ENOSPC | The earlier behaviour. It needs a supervisor, and every start fails the same way. |
| A ballast file | The process that filled the disk can take the freed space too. Not built. |
| Refuse as soon as one replica is full | One full disk would be worse than one dead node. Not built. |
| Refuse above a reserve, and repeat a write that still fails | Chosen. A write can be repeated; an fsync cannot. |

`DISK_FULL` is decided before deduplication. After an attempt with an unknown outcome, the client
therefore reports `UNAVAILABLE`, which makes the worker end its epoch.

Three nodes on one tmpfs, with 16 KiB appends; one run each, at load averages of 30 to 100:

| Run | Result |
|---|---|
| Filled by appends | Refused with 62 MiB free, in 1.6 ms on average. All 3,019 records were readable. Writes resumed 254 ms after the file system grew. |
| Filled to 0 bytes by another process | Refused in 0.9 ms. All 3,169 records were readable. |
| All nodes killed and started at 0 bytes | They waited. Writes resumed 5.4 s after space was freed. |
| No reserve, and 12 attempts to fill the disk under load | 45 waits of stores and 27 of logs, no exit, all 8,046 records present, equal hashes |

The system tests need no mount: a preloaded C library fails or delays the real system calls of the
JDK and RocksDB, so the product has no test switch.

## A slow disk

An absolute threshold cannot tell one bad disk from a busy cluster, so nodes exchange their median
fsync time in heartbeats. The verdict must hold for two heartbeat intervals, or disks that slow down
together would each compare with the others' outdated values. An idle node has no current value, so
it syncs a probe file, but only while some disk seems slow: an idle cluster does no I/O.

## Latent corruption is a second fault

`DurabilityTest` once lost a partition for two minutes. Its tests share a cluster. One had flipped a byte in
every table file of a node, and only the replicas whose bad blocks were read had been repaired. The next test
killed another node; 160 ms later the first node read a bad block and became recovering. With one replica
down and one recovering, the restart rule makes the partition wait, so the product was right. The corrupting
test now ends with a scrub, which must succeed. In production, the scrub interval bounds this exposure.
