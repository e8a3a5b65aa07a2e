# Our own Raft core

## Problem

A small cluster hosts hundreds of groups per node, and a large one has nodes with a single core.
Consensus therefore needs a thread count that is independent of the group count, and one fsync for
all groups. It also has to support the [restart rule](restart-rule.md) and run in a simulator.

## Options

Throwaway prototypes ran three JVMs with 4 cores each on one shared 32-vCPU machine: fsync on,
512-byte commands, a state machine that did nothing, windows of 2–3 s. Only large factors mean
anything. All figures are for 512 groups.

| Option | Entries/s at saturation | p99 at an offered 120,000 commands/s | Threads per JVM | Idle CPU, one core |
|---|---|---|---|---|
| Ratis 3.3.1 | 7,500 | 368 ms | 3,901 | 79% |
| SOFAJRaft 1.4.1, RocksDB log | 20,000 | 407 ms | 4,571 | 51% |
| SOFAJRaft, shared log | 43,000 | 264 ms | 4,544 | 45% |
| MicroRaft 0.9, shared log, one event loop | 367,000–402,000 | 10 ms | 24 | 2.3% |
| Replication without consensus (a bound) | over 1,000,000 | 2 ms | 23 | 0% |

- Ratis and SOFAJRaft kept up with 48 groups, but neither takes an injected clock, so neither can be
  simulated. A shared log did not rescue SOFAJRaft.
- MicroRaft was fast enough. It keeps its log on the heap, so a short lag forces a snapshot, and its
  flush call blocks. We would still have written the log, the transport and the state transfer.
- Aeron Cluster has one log and static membership.
- None of them has the restart rule's quorum.

We wrote the core, and accept that its bugs are ours. Its own throughput has not been measured with
this method; the target is at most 20 µs of CPU per entry with 512 groups.

## Decisions

- **Effects are calls on an interface, not a returned batch.** The core withholds a message only
  while its term and vote are unsynced. Holding every response until the next fsync is simpler, but a
  slow disk would then stop heartbeat responses and cause elections.
- **A heartbeat is an empty append with a sequence number.** It detects lost frames, and the same
  number confirms reads and identifies stale rejections. No retransmission timer is needed.
- **The state machine stores the term and configuration with each non-command entry.** Followers can
  commit before the leader's fsync, so after a crash the state can be ahead of the log. The log is
  then rebuilt from that descriptor.
- **A replica with a damaged state keeps its log and its vote.** If it became empty instead, one
  more restart would block the group.
- **Learners receive only committed entries.** Otherwise a learner can hold the newest log after a
  power failure while another node counts it as a voter. It would refuse that node and never campaign.
- **Time advances by at most one heartbeat per tick,** so a paused node does not time out on resume.

In simulated time, with 1 ms links and disks, a write committed 651 ms after the leader's crash at
the median of 5,000 seeds, 852 ms at p99 and 1,010 ms at worst.

## What the tests found

- **A voter that could never vote again** (simulator). A bit flip in the first log segment discarded
  the group before its state machine had ever been flushed. The replica was empty, another node
  restarted, and the group waited with all nodes running. A new group now writes its configuration
  into the state machine as well. The simulator gives bit flips no operator help, so this stays checked.
- **A wrong guess in the simulator.** The first 3 failures in 500 seeds looked like that bug. They
  were restores from before the node had joined the group, where the rule requires an operator. The
  simulated operator now declares such a node lost, and only after a restore or a deleted store.
- **No leader hint after a transfer** (scripted test). The old leader refused queued requests when it
  voted, before it knew the winner. It now holds them for up to two heartbeats.
- **The checkpoint decoder accepted trailing bytes** (mutated frames).

No seed has shown a safety violation in unmodified code.

## Can the checkers fail?

`scripts/simulate-mutants` removes 17 safeguards, one at a time, and each is detected. Some need
many seeds:

| Removed | Failing seeds |
|---|---|
| Epoch check, position check, deduplication, snapshot release check | over 85% |
| fsync | 21 of 36 |
| Restart rule | 20 of 327 |
| Follower waits for its fsync | 20 of 2,410 |
| Read confirmation | 20 of 3,344 |
| One vote per term | 6 of 20,000 |

So 500 seeds are a weak check of elections: run 100,000 after changing them. Narrow schedules have
scripted tests instead. The tests for a durable term and for committing only entries of the current
term were each seen to fail without their safeguard.
