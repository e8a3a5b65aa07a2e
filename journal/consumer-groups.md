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

## Tests

`ConsumerGroupTest` runs 100 seeds of delayed, repeated and lost commands, with splits, deletions and clocks that go back. `FeedTest` kills leaders and splits a partition under three consumers.
