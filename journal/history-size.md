# Costs that follow the change, not the history

## Problem

A node of the target cluster stores 260 GB in 500M records, on one core and 4 GiB. The largest test had 12 GB. `scripts/bench history` on 0.3.0, at 1.5M and 15M
records with a 128 MiB heap, showed what breaks first (one run, four shared cores):

| Field | 0.3.0 | Cause |
|---|---|---|
| `stepRateRatio` | 0.17 (55,600 to 9,300 steps/s) | The filters of request IDs, 2.5 bytes per record, no longer fit in a sixth of the heap |
| `liveHeapRatio` | 1.73 | The same cache |
| `catchUpBytesRatio` | 5.2 (4.8 GB for 0.9 GB) | Beyond 512 MiB of log, a transfer copied the whole partition, and again after a change of leader |

With all the changes below, in single runs on the same shared cores:

| Field | 15M records, catch-up from the log | 6M records, 64 MiB of log, so by transfers |
|---|---|---|
| `stepRateRatio` | 1.79 (36,000 to 64,300 steps/s) | 1.25 |
| `liveHeapRatio` | 1.24 | 1.31, before the change to the index cache |
| `catchUpBytesRatio` | 1.24, in 51 s | 0.79, in 17 s |

Ratios above 1 come from the machine's changing load and from the JIT compiler; history makes no step faster. Catching up from the log is not faster than 0.3.0's copy at this size (19 s), because the
node applies each entry. Its time follows the outage, where the copy's followed the store.

Three alternating runs on 16 cores of an idle machine, at 0.7M and 7M records with a 64 MiB heap, did not confirm the step rate. A backup benchmark used the same disk, with a much heavier load
beside the new build, and a timeout of 160 s ended every run before its audit.

| | 0.3.0 | New |
|---|---|---|
| Steps/s at 0.7M records | 89,000; 109,000; 120,000 | 76,800; 60,000; 72,300 |
| `stepRateRatio` | No run reached 7M records | 0.71; 1.02; 0.65 |
| Store CPU per step, larger against smaller | | 0.99; 0.76; 1.08 |
| `liveHeapRatio` | | 1.04; 1.05; 1.24 |

The flat CPU time suggests that the shared disk caused the low ratios, but that was not shown. Neither was the cause of the lower rate at the small size.

The first runs that reached their audit had 4M records and 3 cores; docs/performance.md has them. Their small trial is not warm, so their step ratio proves little.
The store's CPU time per step was 49 to 57 µs at the larger size. A run of 15M records on 32 cores timed out, on a host that withheld almost half of the CPU time.

### The default size, with a warm baseline

The smaller size used to be measured once, right after a different load, so its closed loop was still being compiled. That loop now writes all of the first 1.5M records, and its fastest third is the baseline.
One run of each release, on 14 cores with steady CPU time, while isolation trials used 16 others and no disk:

| | 0.3.0 | New |
|---|---|---|
| Steps/s in the thirds of the first 1.5M records | 72,400; 97,000; 115,300 | 72,900; 122,200; 130,500 |
| Steps/s at 15M records | 11,000 | 134,900 |
| Store CPU per step at the two sizes, µs | 52; 491 | 48; 43 |
| Catch-up of 3M records | Not reached within 290 s, so this run has no audit | 16.1 s |

The CPU time per step still fell by a tenth after the baseline, so a little compilation remains in the ratio of 1.03.

### Where the time of a catch-up goes

The 51 s above were taken on shared cores. With steady ones, the node answers after 3.7 s, has applied 3M records 10.5 s later, and the cluster is healthy after another 1.9 s.
0.3.0's copy took 19 s on the shared cores and has no figure on these, so **the two were not compared on equal terms**. The limit is not the 1.1 GB, which the disk writes in a second, but CPU time.

Short outages are all start: with 30,000 missed records on 3 shared cores, the node had applied them after 3.8 s, and the two restarted nodes and their workers were healthy after 11.6 s.
The same holds for one-core machines. In the logs of a typical and two of the slowest of 400 nodes, the start took 10, 19 and 21 s, and the warm-up 23, 48 and 55 s.
Everything between them, the catch-up included, took 2, 4 and 5 s.

For 1.8M records, a returning store with a heap of 128 MiB used 12 µs of CPU time per record after its start:

| Applying | Collections | JIT compilation | Flushes and merges | Network and log |
|---|---|---|---|---|
| 25% | 23% | 17% | 14% | 12% |

The cache of entries kept the newest ones, which a lagging applier never reaches. They are now evicted once they are durable. Three alternating runs of 2M records, with a heap of 1 GiB on 3 saturated cores:

| | Before | After |
|---|---|---|
| Young pauses, ms | 1,065; 1,658; 964 | 896; 781; 835 |
| CPU time of the store with its start, s | 26.4; 29.1; 26.2 | 26.9; 25.2; 27.2 |
| Until all is applied, s | 17.7; 21.6; 20.0 | 21.5; 19.6; 21.0 |

So it shortens the pauses, and not the catch-up. With 128 MiB, the entries that are not yet durable still fill the heap: up to 4 MiB for each group. A smaller window would halve the rate over a slow link, and was not tried.

## Deduplication

| Option | Result |
|---|---|
| Filters on the heap, as in 0.3.0 | Needs 7.6 GB of heap for 500M records. A miss reads 10 KB, so a cache of half the filters still misses half the time |
| Order the items by stream, so that memory follows the active streams | Not built. It was the first idea, but the target's streams stay open for months, and all are active. With steady traffic a stream's share of the IDs equals its share of the lookups, so every filter byte is equally hot, even under skew. It also needs a new format, and old items do not name their stream |
| Map the filters, and let the page cache hold them | Not built. A page that is read again is not verified, and one wrong bit admits a duplicate. A checksum for each cache line needs a new format, and a page fault delays safepoints |
| A bounded window | Weakens the promise |
| **Keep some of each filter's four words, off the heap** | **Chosen.** The stored format already is four independent filters of 5 bits per key, so old runs gain at once. A quarter of the memory removes seven eighths of the reads |

A layer saves equally many reads in any run, so small runs get theirs first. A first design had a level with only the block locations in memory. It costs one read per lookup, as reading
the filter from the file does, and was dropped. Freed layers are shared arenas, not pooled pages: a late reader then gets an exception, where a recycled page would give it another run's bits.

With the filters gone, the live heap still grew from 25 to 33 MB between 0.6M and 6M records. The same cache was filling with the indexes of record runs, which now share the small cache of recent blocks.

`scripts/bench large-node`, single runs on a busy machine, with the files evicted every 100 ms:

| Records | Cores | Filter budget | Longest round | p50; p99 | CPU per step | Read per step | Live heap |
|---|---|---|---|---|---|---|---|
| 6M | 1 | 512 MiB | 24 ms | 24; 42 ms | 92 µs | 3 KB | 35 MB |
| 500M | 1 | 512 MiB | 24 ms | 25; 44 ms | 112 µs | 5 KB | 48 MB |
| 500M | 1 | 512 MiB | 8 ms | 10; 22 ms | 146 µs | 13 KB | 57 MB |
| 500M | 2 | 512 MiB | 8 ms | 7; 19 ms | 196 µs | 9 KB | 52 MB |
| 500M | 2 | 51 MiB | 8 ms | 10; 50 ms | 325 µs | 64 KB | 57 MB |

The first runs missed a p99 of 25 ms. The small node missed it equally, so the cause was the pacing of rounds, which is now shorter for a node with few peers. With many peers, one core still paces at 24 ms. A tenth of the budget stands for ten times the records. Its cost is the number of large runs, about six per store;
merging the top tier more eagerly would lower it, and was not tried.

## The log

| Option | Result |
|---|---|
| Always keep hours of log | Deleted data and disk use linger in a healthy cluster, and no segment is recycled until the limit, which doubles the log's writes. Rejected |
| Each node tracks its peers' applied indexes | Two followers may have no connection, and an unknown index would hold the log forever. Rejected |
| **The leader names the lowest index of a member in its heartbeats** | **Chosen.** Raft does not change, and a follower of 0.3.0 is served too |
| A summary file for each old segment | Needs a second read of each segment. Deriving it from the live index loses a later reset or truncation. Rejected |
| **One snapshot of the index, at a segment boundary** | **Chosen.** Recovery replays from there, so it is the same computation |

The index had 12 bytes per entry, which is 240 MB for six hours of single-step entries. Spans make it about 100 bytes per MiB. A read scans a span's other groups without verifying them,
so their damage does not spread. Each group still reads the whole shared log to catch up, as before.

With a 64 MiB heap, a returning node ran out of memory at every start: the cache of entries had a fixed limit of 64 MiB, and a long catch-up fills it. It is now at most an eighth of the heap.

## Transfers

| Option | Result |
|---|---|
| Send the run files that the receiver lacks | Replicas merge independently and have different hash seeds, so no file is common, and no offset survives a change of leader. Rejected |
| Stack the leader's newer state runs on the receiver's | Wrong: a merge drops a deletion together with the entry that it deletes, which the receiver may still have |
| **Records by windows of log indexes, and the state as entries or hashes** | **Chosen.** The cursor means the same on every replica. The receiver verifies each hash against its own entry, so a wrong guess costs a retry, not a wrong state |

The receiver pays for indexing request IDs and for compressing again. A restore loads records out of log order, so a restoring partition is copied whole.

Staged records omit the streams that their sender had deleted, so they fit only a state at or after that sender's index. The first version refused older states, and the simulator found a deadlock at seed 484:
after a power failure, the new leader could not commit, and so not reach that index, without the receiver. The receiver now discards its staged runs instead.

## Scrubs, purges and splits

A scrub verified the files and then hashed them, for hours on one snapshot. It now does both in one pass, by slots. The hash of all slots is unchanged, so replicas of 0.3.0 still compare.
It failed during a repair because the transfer skipped the marker's entry. A replaced state now fails the marker at once, and the leader repeats the part.

Dividing large merges into 16 slot ranges needed no new format. In `DividedRunsTest`, a purge of one long-lived stream rewrites under a quarter of the store, and a split under a sixth; both rewrote all of it.
Runs of half a flush made too many files, so a flush is the minimum.

A purge failed while a pending build waited for disk space. Cancelling that build would have guessed the operator's choice. A subscription delivers deletions ahead of records, so a page of one change
lets the build remove the rows, which a full disk accepts.
