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
