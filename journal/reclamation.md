# Reclaiming and erasing deleted streams

The run store could only grow. Runs above 1 GiB were final, an item of a `requests` run does not name its stream, and the
write-ahead log recycles files without clearing them. The goals: a level disk under a retention policy, at most 64 bytes for
each deleted stream, p99 within 20%, and a command after which no file holds a deleted payload.

The rejected options below were reasoned about, not built.

## The tombstone

| Option | Result |
|---|---|
| Keep the head under the stream ID | About 60 bytes for `order/` and a UUID, and more for a longer ID. An ID can itself be personal data. |
| A last record in the `records` runs | Every new stream would have to test the filters of all those runs. |
| **The slot and 16 bytes of the ID's SHA-256** | 30 bytes plus the value. A seeded XXH64 would be cheaper, but replicas have different seeds and must hash equal. |

The price is that tombstones cannot be joined with a run in key order, or tested in its filter. Each stream costs a hash and a
lookup. A subscription over 500,000 streams with one record in each run took 0.32–0.37 µs of CPU per record without tombstones,
0.53–0.72 with one, and 0.53–0.78 with 500,000 (one thread, a shared machine). A store without tombstones skips the lookup.

## Finding garbage

| Option | Result |
|---|---|
| Count the deleted bytes of each run | A deletion would search the runs on the apply thread, and the counts would need a new manifest and transfer format. |
| Rewrite runs by age | Copies data that no policy covers. |
| **Sample 16 to 128 entries of each run** | No stored state, so restarts, transfers and splits need nothing. The standard error at one half is 4% for a large run and 13% for a small one. The same blocks give the size of each stream type. |

Only tombstones in the manifest count. With those of the memtable, a power loss leaves a live stream without its records.

For request IDs, reading the history at deletion would block the apply thread, and rebuilding the index would read every record.
A merge already reads the records that it drops, so it writes a cancelling item for each.

The cache of heads doubled its ring even when nearly all its entries were deleted. It now compacts the ring while less than a quarter is live.

## Purge

Compacting each replica is not enough:

- A recycled log segment keeps old records behind its new ones, so the spares go too.
- A merge that began before the tombstone was durable produces a run that must be searched again.
- A node can send old runs to one that has already finished. Each node therefore reports a token that changes with every
  transfer, and the purge ends after two equal polls.
- The first version forgot that projectors delete their rows later. The client now waits for the projections first.
- Wrong guess: both halves of a split rewrite the shared runs at once. An idle parent never flushed the split, and kept the
  child's records. A split or a deletion now schedules a flush.

Seven mutations, each of one such rule in the store or the log, all fail a test. In a separate run, 14 purges raced with an added
node, drains, splits, 3 s pauses and SIGKILLs under load. They took 4 to 31 s, and none left the payload in a file.

The forecast was first exported as `+Inf`. That is valid for Prometheus, but `Double.parseDouble` refuses it, so it is `NaN`.

## Results

[Performance](../docs/performance.md#retention) has the two one-hour runs. The data directory grew by about 45 bytes per deleted
workflow, and the live heaps by about 4. Resident memory still rose by about 40 MiB in the second half hour.

| Run | p99 with retention | Controls, before and after | Ratio |
|---|---|---|---|
| One hour, 5,000 signals/s | 26.4 ms | 21.6, 21.8 | **1.22** |
| One hour, 8,000 signals/s, another machine | 18.4 ms | 39.8, 19.0 | 0.56 |
| Two minutes, 5,000 signals/s, a third machine | 12.2 ms | 14.9, 11.6 | 0.90 |
| The same again | 10.4 ms | 10.4, 15.6 | 0.76 |
| The same again | 9.0 ms | 13.6, 11.5 | 0.72 |

The first run misses the goal. Its median moved between 4.3 and 9.2 ms under a constant load, which suggests the host, but nothing
measured proves that. The controls are short, because an hour without retention did not fit on the disk.

The two-minute runs held 102 to 110 bytes per tombstone, and 61 after a purge. That figure includes the open workflows' heads and
the garbage beside their records, which only 127,000 tombstones shared. No benchmark reached a run of 1 GiB, or purged a large store.
