# Consumer groups lease one batch for each partition

## Problem

A subscriber had to read from the oldest record (95 MB and 12 s to reach the present in one trial), store its own checkpoint, and run as one process. [No deletion could wait for it](bugs/deletion-overtakes-subscriber.md).

## Options

They were compared by reasoning. Only the chosen ones were built.

| Option | Outcome |
|---|---|
| Members with heartbeats, and a coordinator that assigns slot ranges | Rejected: HTTP consumers reach any node, and each join or split needs a rebalance. Checkpoints in the metadata group would put 1,024 partitions' acknowledgements on one leader |
| An acknowledgement for each record | Rejected: the stored state grows with the records in progress, and a stream's order needs a lock for each stream |
| One checkpoint and one leased batch in each partition | Chosen. A split and a backup copy one entry, and a deletion checks it in the same state machine. The partition count bounds the parallelism |
| The receipt holds the batch's end cursor | Rejected: a cursor holds a stream ID, and a damaged one would be stored. The lease holds it instead |
| Lease first, read afterwards | Rejected: a failed read would block the partition for the ack timeout. A lost race now wastes one read |
| Idle consumers poll each partition every 200 ms, as cursors do | Rejected: 5,000 queries/s for each consumer at 1,024 partitions. A query waits in the leader instead, for 5 s at a time |
| The worker wakes the waits, as for replies | Rejected: plain streams do not pass the worker. The state machine checks one empty map for each append |

A wakeup may precede the commit of its transaction, because the query that follows passes a read barrier.

Deletions wait by default, because a record that a named consumer never sees is a loss. Creating a group therefore needs the `deploy` role.

## Measurements

Three nodes and a Python client on six cores that other builds also used, three runs each; the first includes the JVMs' warm-up. Latency is from sending a signal to receiving its record, for 200 signals. The drain is of 100,000 records, by four HTTP consumers with `limit` 1,000.

| Figure | 8 partitions | 128 partitions |
|---|---|---|
| The signal itself, p50 in ms | 13.3, 4.4, 6.4 | 7.2, 4.5, 3.7 |
| Server-sent events, p50 / p99 in ms | 5.8 / 14, 4.5 / 10, 4.6 / 15 | 5.8 / 18, 4.2 / 9, 5.3 / 14 |
| A group, p50 / p99 in ms | 27 / 201, 10 / 42, 16 / 47 | 14 / 126, 11 / 29, 10 / 17 |
| Drained records/s | 54,600, 46,000, 36,700 | 51,900, 57,500, 40,100 |

No real cluster of 1,024 partitions has run a group. `GroupConsumerTest` counts the requests at that size: one probe for each partition while idle, and four requests for each partition of a batch.

## What failed

After a split, one half could have a checkpoint inside a window whose remaining records were all in the other half. It had nothing to deliver, so its watermark stayed, and it held deletions until its next record. A model tester found that. The seeded test had missed it, because the in-memory store's window is one log entry.

## Tests

`ConsumerGroupTest` runs 100 seeds of delayed, repeated and lost commands, with splits, deletions and clocks that go back. `FeedTest` kills leaders and splits a partition under three consumers. The simulator and the audit check `GROUP_GETS_EVERY_RECORD`.
