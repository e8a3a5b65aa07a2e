# Idle indexes and subscriptions

With 1,024 idle partitions, one index cost four cores and one waiting subscriber 2.5. Each polled every partition five times a second, and each poll needs a read barrier.

## Options

| Option | Verdict |
|---|---|
| Longer intervals | Rejected: the first record after a pause would wait as long |
| Wake at an append of the stream type, as consumer groups do | Rejected: imports, deletions and splits wake no such wait, and a subscription's watermark follows every entry |
| Hold the read itself | Rejected for subscriptions: all partitions could answer with a page at once, and a subscription buffers only 64 |
| **Hold the request until the partition's next log entry** | Chosen. Only an entry can change the answer, so it adds no lag |

The other options were not built.

- A request waits only if the previous answer had the same log index. A partition that is busy with other types is polled as before.
- An index also has work when a failed row is due, so it does not wait if one is due within the wait.
- A subscription waits with a probe, which has no records. Only reads move the cursor, so a missed wakeup costs at most the wait.
- A probe's wait grows from 200 ms to 5 s. Each HTTP page has a new subscription, which would otherwise abandon a wait of 5 s in every partition.
- A leader that steps down ends the waits, because without its peers it applies no entry. No test covers that call.
- These waits have their own budget on a node, and [a node's subscribers share them](bugs/waiting-subscribers-exhaust-heap.md). Above it, and on an older node, the request is answered at once and the caller polls.

Nothing replicated changes, so it works at every feature level.

## Measurements

Three nodes with 128 partitions on three cores, without the JVM cache. Each run had three samples of 5 s, and each cell is the range over all runs. A lag runs from a signal's acknowledgement.

| | Before, two runs | After, two runs; three for the index |
|---|---|---|
| Cores, idle | 0.36 to 0.45 | 0.33 to 0.42 |
| Cores, with one index | 1.11 to 1.41 | 0.29 to 0.52 |
| Cores, with one waiting `/v1/changes` request | 0.48 to 0.64 | 0.35 to 0.43 |
| The index's median lag; its worst of 20, in ms | 157 and 172; 643 | 61 to 80; 385 |
| The subscriber's median lag; its worst of 12, in ms | 115 and 119; 199 | 9 and 11; 21 |

1,024 partitions were not measured. There, an idle index now sends about 50 requests a second and a lasting subscription about 200, instead of 5,120 each.
The idle cluster's own 0.37 cores were not examined.
