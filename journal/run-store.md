# The run store

## Problem

320,000 appends/s with three replicas on 6 cores leave 18 µs for a whole append. The [RocksDB store](history-store.md) took 38 µs
per replica. The target for a second design was 2 µs. It reached about 3.4.

Unless a figure says otherwise, it is CPU µs per 512-byte append and replica, with 1M Zipf streams and random request IDs, on a shared
32-core virtual machine with a load average of 40 to 140. Variants ran side by side or alternately, so differences mean more than values.

## First attempt: `SstFileWriter`

Writing sorted files and ingesting them would have kept RocksDB's reads and compactions. `experiments.SstIngestion` measures only the
files, their compaction and one lookup of an absent request ID, for 2M appends (three runs):

| Table | Cost |
|---|---|
| Chunks of two records | 1.6–2.1 |
| Heads | 0.5–0.6 |
| Request IDs | 4.6–4.8 |

That is 7 µs before any memtable or head lookup, so we wrote our own runs.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Request IDs | A fingerprint column per chunk makes a new ID scan its stream, which fails for a hot one. One filter per store must be rebuilt at each start. | Their own runs, sorted by hash, with filters. Neither alternative was built. |
| One merge policy or several | Appends read heads and request IDs, which therefore need few runs. They never read records, which are 95% of the bytes. | Three kinds of run, with fan-ins of 4, 4 and 32. |
| Recent records | Serving them from the write-ahead log would save one copy, but ties the store to the log's segments and their repair. | A copy in the memtable. |
| File reads | A mapped file needs no system call, but a page fault delays every safepoint, and a bad sector is a signal instead of an exception. | `pread`, with a checksum on each read. Not compared. |
| Cache of data blocks | Blocks that survive a few young collections are the worst case for pauses. | The page cache, and 2,048 recent blocks. Not compared. |
| Filters | One per run needs memory in proportion to the run while it is built. | One per section, so every cached part is small and can be evicted. |
| Compression | Any compressor in the flush would take a large part of the budget. | Only in merges of records, with exponential backoff. |
| Subscriptions | Log order needs an index and a random read per record. | Windows in stream order. |

Backups and the switch of projection builds had silently relied on log order: both cut a page at a log index. They now pass `max_log_index`.
A restore therefore appends out of log order, which is why a window extends over overlapping runs.

A merge drops the other half of a split by the slots in the manifest, not by the current ones: a crash can undo a split that was not flushed.

## Comparison

`scripts/compare-stores --partitions 12 --appends 2000000`, three alternating runs each. Other processes loaded the disk heavily during the third pair.

| | RocksDB | Runs |
|---|---|---|
| CPU of the applying thread | 18.4, 16.0, 17.3 | 2.1, 2.0, 2.4 |
| CPU of other threads, with the JIT compiler | 3.3, 3.3, 3.7 | 5.3, 3.1, 2.9 |
| p99 of a batch of 64 (ms) | 4.0, 1.6, 13.7 | 1.3, 0.5, 7.5 |
| Slowest batch (ms) | 82, 88, 637 | 97, 120, 877 |
| Bytes written per append | 655 | 627 |
| Bytes stored per append | 647 | 615 |
| Opening 12 cold stores (ms) | 210, 214, 579 | 130, 81, 393 |
| A cold 4 MB history, first read of the process (ms) | 34, 40, 57 | 27, 42, 94 |
| Cold catch-up on one thread (million events/s) | 0.06, 0.06, 0.03 | 0.56, 0.64, 0.26 |

At this size neither store has merged records yet, which favors RocksDB: it wrote about 2,000 bytes per append once it compacted.
The run store wins on CPU and catch-up, and ties on cold histories and the slowest batch. After that comparison, linking the first
native call moved off the applying thread, and the slowest batch was 11–21 ms in four runs. RocksDB moved to `experiments`.

## Each change by itself

| Change | Without | With | Runs |
|---|---|---|---|
| Head cache (applying thread; 250,000 streams, 8 MB flushes) | 5.3 | 2.4 | 1 |
| Fan-in 32 instead of 4 (bytes written per append over 250 flushes) | 2,209 | 1,281 | 1 |
| Prefetching memory for 32 appends at a time, together with keeping the head cache's entries when it grows (applying thread) | 2.96–3.06 | 2.14–2.26 | 2 |
| No lambdas in the hash tables (applying thread) | 2.14–2.26 | 2.00–2.16 | 2 |
| Listing a flush's rows first, then prefetching their records (other threads) | 2.16–2.23 | 2.01–2.12 | 2 |
| Prefetching a flush's keys and heads (the flush without system calls) | 0.70 | 0.62 | 1 |
| `posix_fadvise` for the missing heads of a batch (`--cold`, wall time) | 29.7 | 14.5 | 1 |
| The same for the runs of a history (ms) | 45 | 15 | 1 |
| Syncing a run every 4 MiB (p99 of a concurrent 16 KiB fsync, ms) | 17–43 | 4.6–6.1, once 20 | 4 |

Syncing every 1 MiB gave 2.2–5.8 ms for about 0.2 µs more, and was not adopted.

## Wrong guesses

- **Instructions were the cost.** The estimate was 1.5 µs, and the first profile of a node showed 6.6. Most of it was about ten dependent
  cache misses per append, each far slower than the assumed 100 ns.
- **A growing head cache may drop its entries.** The resulting reads were a fifth of the store's time.
- **Prefetching records in the flush by following the links** gained nothing, because the links were the serial misses.
- **Huge pages** for the heap and the memtables looked like 12% in one run. Side by side they gave 1.87–2.18 against 2.00–2.16. Dropped.
- **First-in, first-out is enough for heads.** Creating 2.7M streams evicted the busy ones, and each miss then evicted another.
  The section on capacity has the figures.

## In a node

| Profile | Store's CPU | Largest parts |
|---|---|---|
| `scripts/bench append`, first version | 6.6 µs, 53% of the node | Head reads from runs, cache misses |
| The same, with prefetching | 3.4 µs, 50% | Flush 1.6 (gathering records 0.7, `pwrite` 0.3), prefetching 0.9, copying into the memtable 0.3 |
| `scripts/bench steps`, before appends were prefetched | 3.8 µs, 30% of the store process | The same. Reads were under 1%. |
| `scripts/bench import`, 1.5M rows | 11% | Spread evenly |

These runs end before the first merge of records, which needs 32 flushes of one partition. Sustained load adds one read and one write of
every record.

## Direct I/O for records

In some trials at a steady 175,000 appends/s, the store's threads took 8–10 µs instead of 3.5, all of it system time, and p99 rose from about
20 ms to 32–45 ms. None of three later profiles caught that jump, so a write loop tested the suspect, the allocation of page cache.

The virtual machine returns free 2 MiB blocks to its host, and their next use is slow. Smaller free blocks stay fast, and the machine had about 60 GB
of them by then. Writes of 2 MiB need the large blocks. CPU µs per 615 bytes, with a sync every 4 MiB, two runs each:

| Write size | Buffered | Buffered, evicted after each sync | `O_DIRECT` |
|---|---|---|---|
| 256 KiB | 0.25–0.30 | 0.29–0.34 | 0.23–0.26 |
| 2 MiB | 2.2–2.6, but 0.3 for half of one run | 0.29–0.34 | 0.08–0.10 |

Three replicas times 2.1 µs is the size of the jump. That is evidence for the cause, not a profile of it. Runs of records now use `O_DIRECT`.

| Records, at 175,000 appends/s | Kernel time of the store's threads, as a share of the node | p99 of each trial (ms) |
|---|---|---|
| First pair: buffered | 3.0% | 32, 59, 214 (the last shared its cores) |
| First pair: direct, 256 KiB | 4.8% | 43, 69, 45 |
| Second pair: buffered | 4.3% | 130, 328 |
| Second pair: direct, 1 MiB (chosen) | 3.3% | 147, 48 |

Small direct writes lost, because each one sleeps and wakes its thread. The p99 figures show nothing: the disk was shared, and two runs that were
both buffered by mistake gave 35 and 49 ms. The price of direct I/O is that the first read of a flushed record is cold: 2–8 ms more for a 4 MB history.
It slowed [failovers](failover-backlog.md), so flushes are buffered again, and only merges and transfers are direct.
[Flushes of unread events](store-stalls.md) became direct later.

## Capacity

`scripts/bench capacity --runs 1 --streams 3000000 --heap 640m --seconds 8 --disk-gb 16` empties the page cache every second, and compares
with a tenth of the streams. The head cache holds about half of the streams. One run each; the first shared its cores with other work.

| Head cache | Throughput ratio | CPU of three nodes per append | Restart | Cold 4 MB history | Catch-up |
|---|---|---|---|---|---|
| First-in, first-out | 0.38 | 30 to 84 µs | 7.2 s | 65 ms | 853,000/s |
| A full cache admits a new stream at its second write; a sixth of the heap instead of an eighth | 0.50 | 30 to 58 µs | 4.7 s | 75 ms | 879,000/s |
| Also a second chance for updated entries | 0.54 | 31 to 52 µs | 6.4 s | 74 ms | 871,000/s |
| Goal, with 10M streams | 0.70 | | 10 s | 50 ms | 1,000,000/s |

The same command later, again one run each. The first two ran under the profiler.

| Version | Appends/s | Ratio | Restart | Cold history | Cached history | Catch-up |
|---|---|---|---|---|---|---|
| Before the changes below | 202,000 to 129,000 | 0.64 | 4.4 s | 82 ms | 55 ms | 812,000/s |
| With them, and direct writes of 256 KiB | 189,000 to 126,000 | 0.67 | 5.9 s | 23 ms | 20 ms | 956,000/s |
| Final | 168,000 to 118,000 | 0.70 | 5.5 s | 32 ms | 24 ms | 921,000/s |
| Final, again | 187,000 to 149,000 | 0.80 | 4.7 s | 25 ms | 21 ms | 1,142,000/s |

The ratio and the catch-up vary between equal runs by about as much as they rose. The disk was the wrong guess for histories: a cached one took
two thirds of the time, in eight consecutive requests whose records the node parsed and serialized again.

| Change by itself | Without | With | Runs |
|---|---|---|---|
| `serialized` responses (cold history, ms) | 36, 40 | 29, 30 | 2, alternating on one warm cluster |
| Eight concurrent pages (cold history, ms) | 36, 40 | 25, 25 | The same |
| Both, with four pages instead of eight (cold history, ms) | 15, 17 | 16, 19 | The same |
| `serialized` responses (repeated cold catch-up, million events/s) | 1.26, 1.20 | 1.54, 1.78 | The same |
| Keeping a descriptor for `posix_fadvise` (`open`, as a share of the node's CPU) | 3.5% | About 0 | 1 |
| That, prefetching only the newest run with a head, and windows of 512 appends (reading missing heads, share of the CPU) | 23% | 16% | 1 |

Four pages were chosen, because they fit a small node's budget for one connection. Prefetching 8 MiB of a history instead of 256 KiB per run was not measured by itself.

What remains:

- **Catch-up.** Copying out of newly allocated page cache is 28% of the nodes' CPU, at only 0.6 GB/s, which suggests the same slow first use of memory.
  The JIT compiler is 17%, because the scenario measures the first subscription of the processes. Direct reads would lose read-ahead, and were not tried.
- **Throughput.** Reading missing heads is 16% of the CPU, mostly in the kernel. Garbage collection is 11%: about 300 MB of the 640 MB heap stay in use, so
  humongous allocations start two marking cycles a second.

## Tests

The simulator runs the store itself, and takes about 40% longer for it. It detects each of four removed safeguards within 150 seeds: tombstones,
request IDs in runs, checksums, and the fsync of the manifest. `RunStoreCrashTest` fails without the fsync of a run or of its directory entry.
Jazzer found one defect, in 40 s: a transfer whose chunks disagreed about a run's kind opened a file that did not exist.
Reading found another: a replica that awaited its repair could remain the largest memtable, so that no other was flushed in time.
