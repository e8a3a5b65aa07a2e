# The first history store

The [run store](run-store.md) has replaced it.

## Problem

A partition needs heads, records, request IDs, a change feed and several small tables, committed with the applied index and
readable while entries apply. A second design without per-event index writes must later fit behind the same interface.

## Shape

`HistoryStore` has typed operations only where that second design will differ: heads, records, request IDs and change scans.
The store chooses the subscription window, so it can serve changes in log order now and run by run later.

The in-memory and RocksDB stores share one key layout over a small `KeyValueDatabase`, so the simulator runs the production
encoding. Comparing the two with each other would then miss every layout bug, so the differential test compares both with plain maps.

There is one RocksDB database per replica. One database with a column family per replica was rejected without measurement: a
background corruption error stops writes to the whole database, and replacing a replica's state would not be one directory switch.
The databases share a block cache, a write buffer manager and the thread pools.

## Append cost

One partition, no Raft, 64 appends per entry, 512 random bytes each, 200,000 skewed streams, random request IDs, a 64 MiB budget.
The figures are CPU µs per append over 768,000 appends after 256,000 of warm-up. The variants ran side by side on a shared 32-core
machine with a load average of 30 to 90, so only the differences mean much. "Other threads" is flushes, compactions, GC and JIT.
Bytes written cover all 1,024,000 appends, which carry 0.52 GB of data.

| Variant | Runs | Apply | Commit | Other threads | Written |
|---|---|---|---|---|---|
| Leveled compaction | 2 | 12.4–12.6 | 10.2–10.4 | 29.2 | 4.1–4.3 GB |
| **Universal, 8 sorted runs (chosen)** | 2 | 14.4–14.9 | 10.1–10.6 | 12.9–14.2 | 2.0 GB |
| Universal, size ratio 20, merge width 4 | 3 | 13.6–15.3 | 9.9–11.2 | 12.5–17.4 | 1.9 GB |
| The same without Bloom filters | 3 | 34.1–38.5 | 10.5–12.4 | 13.0–15.4 | 1.9 GB |
| The same without the head cache | 3 | 20.7–22.6 | 9.9–11.1 | 11.3–15.9 | 1.9 GB |

A third run of the first two variants was discarded because their output lines interleaved.

Leveled compaction was the first guess, and wrong. Slots spread every flush over the whole key range, so each compaction of level 0
rewrites all of the next level. Universal compaction halves the bytes and saves 15 µs in the background, for 2 µs more in apply.
Its cost is temporary space: a full merge needs a second copy of one partition. Tuning it gained nothing at this size.
Bloom filters save about 22 µs, and the head cache about 7 µs.

The total is about 38 µs per append and replica, or 14 cores for 120,000 appends/s on three replicas (extrapolated). Three puts and
a lookup per append are inherent in this layout, which is the case for the second design.

## Due tasks

Timers are deleted roughly in key order, and RocksDB keeps a tombstone for each until a compaction drops it. After 200,000 tasks had
passed through a plain table, listing the 100 live ones took 41 ms of CPU, and workers poll that list continuously.

| Option | Outcome |
|---|---|
| Remember the lowest live key | Not built: one effect that keeps failing holds it back |
| `SingleDelete` | Not built: tombstones still accumulate in the memtable |
| Keep the lowest 2,048 to 8,192 keys in a persistent tree, published with each commit | 0.10 ms for the same listing (one run of 50 scans). Chosen |

A scan that passes the cached keys still meets the tombstones behind them. Parking removes a stream's tasks from the due index.

## Corruption

A database that fails to open is moved aside, and the replica starts empty. Refusing to start would have taken the node's healthy
replicas down too. A missing `CURRENT` file counts as corruption, and `create_if_missing` is off for an existing directory, so lost
metadata never turns into a new database on top of the old files.
