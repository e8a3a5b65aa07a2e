# Replicas compare the hashes of their writes

## Problem

Only the daily scrub compared replicas, so one that a bug or faulty memory had made diverge served for up to a day, and could be copied.

## Options

| Option | Result |
|---|---|
| Answer only what a majority has computed | Prevents the wrong answer, but doubles every read and is another replication protocol. Rejected |
| A rolling hash in the replicated state | Survives restarts, but makes the exact sequence of writes a released format, and needs a feature level for each optimization of apply. Rejected |
| The leader polls its followers | Needs a control connection for each pair of nodes, and a verdict message. Rejected |
| Sums in memory, compared through heartbeats between equal builds | **Chosen** |

An entry's hash is the sum of the CRC32C of each write, so it does not depend on their order. A replica keeps running sums: the last 1,024, and every 256th of
the last 262,144. That is 16 KiB per group. The difference of two sums covers any range in between, wherever each replica started. Each replica asks its peers
about its own next range and judges only itself, so no message orders a rebuild.

A false difference would rebuild a correct replica. The simulator therefore requires equal hashes for each entry on every replica, through restarts, transfers and splits.

Without a majority nothing stops. A bug that differs on every node would otherwise reject all three states of a group, for good.

## What no check can prevent

A replica answers when it has applied an entry, which is before any peer's hash can arrive. And memory can change after every checksum: a value that
is altered in a cache, or a store that is edited while its node is stopped, shows only in later writes or in a scrub. So correct memory is a condition
of the guarantees, as it is of Raft.

A replica that has restarted cannot answer for earlier entries. The first test expected both nodes of a pair to report a difference just after a restart; only the restarted one does.
