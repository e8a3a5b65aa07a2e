# The worker's side of a step

The mix cost 208 µs per signal at its peak, of which logic, JSON and the digest were 5. [Rounds](rounds.md) has the store's side, and the comparison of both with 0.3.0 on an idle machine.
The figures here are single runs on three or four cores of a 32-core AMD EPYC virtual machine, at a load average of 20 to 190. Treat differences below a fifth as noise.

## States share their collections

Each step copied, measured and compared the whole state, in up to five passes. The bound is the logic's own work, plus the changed elements.

| Option | Result |
|---|---|
| An undo log | `WorkflowInstance` would no longer be a value, which shadows and standbys rely on |
| Persistent collections that implement only `List` and `Map` | Stored histories may cast to `TreeMap` or `ArrayList`, and must still replay. Each iterator and view would need its own tests |
| **Subclasses of the JDK's collections over immutable chunks** | Chosen. Access by index or key uses the chunks. Any other method first moves the elements into the superclass, so it behaves as before |

A chunk has 16 elements, and remembers its measured size, its depth and its JSON. A mutable element is copied when the logic first gets it. If the logic builds a new list, chunks are found again by the identity of their elements.

`StateSizeBenchmark`, in µs of CPU time, for a step that adds one element to 10,000 (about 1 MB):

| State | 0.3.0 | Now | A step and a query, 0.3.0 | Now |
|---|---|---|---|---|
| List of records | 704 | 6 | 2,718 | 94 |
| List of records that contain a list | 5,519 | 9 | 6,764 | 83 |
| Map of records | 1,750 | 6 | 5,777 | 331 |
| Map of records that contain a list | 11,933 | 15 | 11,856 | 231 |
| Set of strings | 2,517 | 6 | 2,230 | 330 |
| The logic copies the list | 798 | 144 | 3,875 | 227 |
| It iterates over the map | 1,708 | 319 | 5,364 | 725 |
| It iterates over the records that contain a list | 13,508 | 7,136 | 7,186 | 6,844 |

- Ten elements cost the same as before. So does a constructor with `List.copyOf`, whose field is no longer chunked once that has been seen.
- Replay keeps a collection that the logic has iterated over, instead of chunking it after each event. That would have cost a new tree per event.
- A snapshot still takes 4 to 11 ms, because it is decoded again for its round-trip check. Its interval grows with its size.
- The first version verified every nested element again in the step after a bulk load, which made the mean 250 µs.
- A view is kept from its second query at one position. Keeping the first would make the collector copy 4 kB for each query of the mix, to save a copy of cached chunks. That was reasoned, not timed.

## The store answers a query

A query read the head through the link, and was computed afterwards: two round trips, and in paced rounds two rounds. The worker now computes it from the cached state, and sends the response with the stream's append, or with a check of its epoch and position.
A prototype that skipped those checks was unsafe after a failover. The stream waits for the check, because accepting any later position would trust that nobody else appends. Checks of effects and timers use the same path, and no longer give their stream's batch a thread.

The workflow simulation finds a mutant that skips the check, in one of 879 seeds. It did not find one whose check omits only the read barrier, in 2,800 seeds. `IsolatedOwnerTest` fails with that mutant: it queries an owner just after isolating it from its peers.

## Projections from commits

Each record came back over gRPC every 20 ms, was projected twice, and had its rows read again. A live keyed build now takes the worker's committed appends every 200 ms, projects each once, and keeps the rows that it has just used.

The worker cannot know that it saw every record: an import writes too, and an append can commit under another leader. So the store still walks the range, and returns a cursor and a checksum instead of the records. A difference causes a scan.

**The first version lost a record.** It assumed that commits are reported in log order. A stream's later record then stood in for an unreported one, with an equal checksum. The transfer simulation found that, and the feed is now sorted.
The cache of rows had a second hazard: the store takes a write with an equal checkpoint for a retry, so rows that were read after a delayed write could have been cached twice applied. A lookup now checks its checkpoint.

## Together

`steps --mix --peak-only --streams 300000 --server-cores 3 --in-flight 4096`, after 25 s of load. The three changes were not timed separately in a cluster, and the second build also has the other changes of that hour, but not the store's rounds.

| | Signals/s | Server CPU per signal |
|---|---|---|
| Before | 6,853 | 437 µs |
| With the three changes above | 9,709 | 308 µs |

Afterwards an allocation profile showed about 26 kB per signal in the worker. A tenth were copies for checksums and parsing, and JSON for comparing boxed numbers; those are gone. Offered timers no longer read their records over gRPC. Neither was timed alone.

## The collector and the cache

At the mix's peak, the collector had 35% of a worker's samples. A heap histogram had 2.4 million strings in cached states, and each young collection copied 9 MB. Closed workflows stayed in the cache,
and their four recent uses made CLOCK prefer them to the open ones. So the open ones were evicted, loaded and copied again. A workflow now leaves the cache with the append that closes it.

Three smaller changes followed: strings are copied to JSON and then scanned by words (27 ns instead of 61 for 64 characters), a batch's equal query responses cross the link once, and the worker takes a request's slot from the store.

`steps --mix --rate 10000,14000,18000 --seconds 7 --warm-up-seconds 20`, three times on an idle 32-core AMD EPYC machine. Three clusters ran side by side, each with its own cores and its data in memory. The closed loop is the warm-up, so it includes compilation.
The last three rows each add one option to the third.

| | Closed loop, signals/s | p99 at 10,000/s, ms | At 14,000/s | At 18,000/s | CPU at 14,000/s, µs |
|---|---|---|---|---|---|
| Before | 23,967, 25,033, 28,103 | 34, 27, 20 | 50, 41, 36 | 113, 95, 58 | 317, 299, 305 |
| Closed workflows leave the cache | 23,187, 25,267, 29,045 | 26, 24, 23 | 69, 27, 23 | 54, 75, 48 | 307, 290, 269 |
| The three smaller changes | 24,171, 28,667, 28,575 | 30, 22, 30 | 34, 28, 28 | 47, 57, 119 | 290, 295, 284 |
| With three collector threads instead of six | 23,120, 28,154, 26,187 | 62, 19, 24 | 31, 36, 28 | 65, 38, 39 | 269, 276, 292 |
| With a young generation from 2%, and a 5 ms target | 23,509, 29,043, 26,756 | 23, 19, 57 | 81, 30, 26 | 97, 62, 81 | 343, 274, 286 |
| With generational Shenandoah | 18,949, 20,136, 21,014 | 41, 29, 27 | 34, 32, 27 | 34, 26, 30 | 317, 313, 275 |

The first change saves about 5% at 14,000/s, once the cache would have been full, and nothing in the first 20 s. The smaller ones are within the noise. We kept the collector's options:

- **Pauses set the tail.** Without them, Shenandoah halves the p99 at 18,000/s, but it loses 30% of the closed loop and still misses 25 ms.
- **A smaller young generation** shortens a pause only from 11 ms to 8, and has 2.5 times as many.
- **A larger one** (20 to 40%, one node on three busy cores) halved the total pause time in the closed loop, but a pause took 20 to 30 ms instead of 12. Its rate was 24 and 40% higher in two pairs, and 9 and 16% lower in two others.
- The collector's time per signal hardly depends on that size, because the survivors are cached states: about 16 objects for a changed one, and 130 for a new one.
- **Default inlining** took 36 to 67 µs of compilation per signal in the first minute, against 4 to 7 (one run).

Other loads ran only on four cores at a load average of 75 to 190, with the other changes of those hours. `isolation --faults LOOPING_LOGIC` had worst steps of 453 and 1,166 ms, and of 2,314 ms beside a build on the same cores.
On one core, the mix's closed loop reached 5,469/s against 4,278, in one run each. In two pairs of `hot-stream`, the other streams' p99 was 35 and 49 ms against 50 and 79; one trial without the hot stream had 819 ms, which we did not explain.

We guessed that the step path still ran profiled code in the first minute. It does not: 88% of its samples were in fully optimized frames.

## What remains

The workers' threads take about 48 µs per signal and a fixed 0.6 cores, of which background replay may use 0.36. Their samples at 7,000 signals/s on one node, in the first minute:

| Work | Share |
|---|---|
| Steps, queries and the link's messages | 37% |
| Compilers | 18% |
| Projections | 11%, and 4% for scans while one catches up |
| Collector | 9% |
| Background replay | 5% |
| Tasks and the handlers' channel | 5% |
| Parking carrier threads, and reading the socket | 5% |

No Java method has 4%, and the largest are cache misses. Not built:

- **Platform threads by partition.** They would save part of the last row. A platform thread's allocations count for its whole life, so the memory limit of a call would need new accounting, and a blocked call a replacement thread.
- **One batch of effects per round.** At 14,000 signals/s a worker starts about one effect per round, so a batch would need a delay of 20 ms or more. The handler processes take 9 to 36 µs per signal.
- **Idle states as bytes outside the heap**, as small states are. It is the one way that we see to short pauses under G1. We estimate 11 µs to decode, check and encode the mix's mean state, on 58% of the signals, which is about what the collector would save.

The JVM cache is now trained on collections, queries, timers, effects and a projection, across a failover. It has 3,483 precompiled classes against 3,070 in 0.3.0. Its effect on a restart was not measured.
