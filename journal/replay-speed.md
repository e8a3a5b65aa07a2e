# Replay speed of the engine

The goal is 300,000 verified 512-byte events per second and core, counting the store and the worker. `EngineBenchmark`
measures the engine's share: parsing records, checking digests, decoding JSON, running logic and comparing decisions.

First measurement: three JVM runs of eight rounds each, warm-up included, in thread CPU time. The machine (32 AMD EPYC virtual
cores) was running other builds, at a load average of 20 to 40.

| Events | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `counter`: 2 fields, 1 decision | 224,000 to 323,000 | 205,000 to 266,000 | 267,000 to 380,000 |
| 21 fields, a map growing to 8,000 entries | 193,000 to 241,000 | 163,000 to 259,000 | 162,000 to 216,000 |

So the engine alone is near the goal, and the whole path will miss it until both sides are tuned.

A flight recording of both workloads (1,543 samples) has no single bottleneck: JSON decoding 38%, the digest 20%, protobuf
parsing 14%. Nothing has been optimized yet. Untried candidates: reading integers without an intermediate string (up to
12%), matching field names by expected order, and one hasher per page instead of one per record (3%).

1,040 class loaders of `freight-v1.jar`, each after one step, held 215 MiB of heap and 159 MiB outside it.

## Tuning

| Change | Effect by itself, on a loaded machine |
|---|---|
| `JsonReader` instead of a Jackson parser per event, with predicted field order; one hasher per thread | Engine medians from 292,000 to 432,000 events/s (`counter`), and from 211,000 to 422,000 (21 fields) |
| `ReadHistories`: stored bytes, up to 128 streams per request and thread | Not timed alone; `scripts/bench replay` came with it and gave 80,000 |
| The run store instead of RocksDB, and smaller changes | 80,000 to 105,000 with 100 streams |

`JsonReaderTest` compares the reader with Jackson on 40,000 mutated texts.

## Result: the goal is missed

`scripts/bench replay` (400 histories of 3.9 MB, page cache evicted) on 9 pinned cores of the loaded machine gave 144,535 events per core
second as the median of five rounds, and 138,051 in the worst. The stores used 27% of the CPU time. With `--streams 500000 --events 2` it gave
50,025: 40 µs per stream, half of it in the store.

The nodes' `-XX:PerMethodTrapLimit=0` looked like the largest cost, because the engine alone was 20-45% slower with their JIT options.
That guess was wrong: without the trap limits, 150 histories gave 146,293. Only the two inlining limits remain, and their cost was within the noise. Huge pages in the worker did not help either: 138,996 in one run. In the worker's profile the digest
takes 19%, logic and JSON 20%, protobuf parsing 13% and the network 13%. Replaying from the serialized record, without message
objects, was not tried.

Copying, parsing and replaying a record takes 2.5-2.8 µs on the loaded machine (1.7 µs in the best rounds), and the goal allows 3.3 µs for the whole path.
Two attempts to allocate less were timed alternately with the original in one JVM, three times. Both were reverted, because the whole path would gain 3% at most.

| Change | Allocation per event | Its own gain in the engine |
|---|---|---|
| `JsonReader` reads the payload's array without a copy | 3,823 to 3,327 B | -1 to 3% |
| A handwritten record parser with reused builders | 3,327 to 2,960 B | 4 to 8% |

**Extrapolation.** 2M streams of 3.9 MB on 400 nodes are 38M events and about 25 GB of stored records per node. At the measured rate that is 263 s
of one whole core and 95 MB/s of disk reads. At the throttle's minimum of 50 pages/s it is about 22 minutes.

## Long histories on busy one-core nodes

On 400 machines, the long histories kept a takeover running for 100 s after the others. A history's pages were read and replayed in turn, and the throttle's minimum was a tenth of the time.
The standby raises the latency of appends until the handoff, which slower pages cannot undo. The next page is now read ahead, and the minimum is a third while appends stay below 100 ms.

Three one-core nodes at 8,000 steps/s, each with another process that takes about half of its core. The takeover has 1.4M records, 300,000 of them in one stream. Alternating runs, not audited:

| | Before | After both changes |
|---|---|---|
| Takeover, s | 45.5; 31.2; 23.7 | 29.6; 20.0; 32.9 |
| p99 during it, ms | 333; 322; 207 | 202; 234; 331 |
| Slowest step, ms | 1,363; 900; 636 | 549; 551; 598 |
| p50 before it, which shows the machine's other load, ms | 21; 18; 14 | 17; 15; 24 |

**This shows no certain gain in duration,** only no cost in latency. The duration follows the other load, and is shorter at equal load. Neither change was timed alone, nor at full size.

The CPU cost is unchanged: 136,000 records per core and second in one profiled run on 3 cores, and 165,000 in its last round. In the worker, the digest takes 22%, parsing records 16%, the logic with its JSON 25% and the
network 12%. The store has 28% of the total. Reaching 300,000 needs all of them halved.

## Reading through the link

One node on four shared cores needed 5.3 µs for a record: SHA-256 0.5, the rest of the digest 0.6, parsing 0.7, the logic with its JSON 0.8, gRPC on both sides 1.0, the store's read 0.6, compilers 0.3, and 0.8 elsewhere.
The engine alone needs 1.7 to 2.3 µs, with no method above 13%. So the goal of 3.3 µs leaves about 1.3 µs for reading and moving a record, where the kernel alone takes 0.7.

| Attempt | Result |
|---|---|
| On one core, a leader reads its replica through the link (kept) | 232,000 and 192,000 records/s against 156,000 and 141,000, in two pairs side by side. With more cores it would occupy the threads of steps |
| Parsing and replaying 16 or 24 records at a time, to stay in the cache | 3 to 7% in the engine alone, and within the noise of the whole path |
| Aliasing the page instead of copying each record | 670 B less allocation, and no gain |
| The default inlining limits; more allocation prefetching | Within the noise |

The goal is still missed. The full scenario on 32 cores gave 135,000, with 26% in the stores.
