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

JDBC projections and the listing of shared keys are unchanged.

## Together

`steps --mix --peak-only --streams 300000 --server-cores 3 --in-flight 4096`, after 25 s of load. The three changes were not timed separately in a cluster, and the second build also has the other changes of that hour, but not the store's rounds.

| | Signals/s | Server CPU per signal |
|---|---|---|
| Before | 6,853 | 437 µs |
| With the three changes above | 9,709 | 308 µs |

Afterwards an allocation profile showed about 26 kB per signal in the worker. A tenth were copies for checksums and parsing, and JSON for comparing boxed numbers; those are gone. Offered timers no longer read their records over gRPC. Neither was timed alone.

## What remains

The workers' samples at 2,000 signals/s, after a minute of load. They are a third of the cluster's.

| Work | Share |
|---|---|
| Compilers | 26% |
| Steps, queries and the link's messages | 28% |
| Projections | 6% |
| Reading the socket, and parking carrier threads | 7% |
| Collector | 6% |
| gRPC client | 5% |
| Background replay | 4% |
| Tasks | 3% |

No Java method has 2%. Not built:

- **Platform threads by partition.** They would save part of the 7%. A platform thread's allocations count for its whole life, so the memory limit of a call would need new accounting, and a blocked call a replacement thread. One batch per round needed neither: the flush now waits until the executor is idle, or for 8 ms.
- **One batch of effects per round.** Each effect still has a virtual thread that wakes four times. That is probably most of the carriers' nine context switches per round.
- **Another collector or default inlining.** The machine was too busy to compare pauses or failovers. The parallel collector's full collections would also pause every application.

The JVM cache is now trained on collections, queries, timers, effects and a projection, across a failover. It has 3,483 precompiled classes against 3,070 in 0.3.0. Its effect on a restart was not measured.
