# Upgrading Pinlog itself

## Problem

Every format had a version, and an unknown version was refused. That protects data, but it permits no
upgrade: a new build could not know when it may write a new format, and nothing said when a rollback
stops being safe.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| How does the cluster learn each node's levels? | In the map's node entries. Upgrading 1,000 nodes would make 1,000 map versions. | `finalize-upgrade` asks every node. A node that is down blocks it, which is the safe answer anyway. |
| When may a new format be written? | As soon as the map has the level. A follower can receive a new entry before the map, crash, and be rolled back with that entry in its log. A node can also be rolled back between its status and the commit. | Two map versions: required, then active once every node has stored the first. |
| When does a state machine switch? | By the node's map: a restored replica has the new map while it still applies old entries. By each entry's level alone: a new leader with an old map would switch back. | At the highest level in any applied entry, stored in the replicated state. |
| Where does the test's second build come from? | An earlier commit needs git history. A flag in one binary proves nothing about a binary that lacks the code. | Three patched source files, compiled by the test. |

The rejected answers were reasoned about, not built. Two of them are mutants in `verification/simulator/mutants.txt`.

## Faults found in the worker's check of a new build

- It gave up after 5 s if its own store was not listening yet, and then admitted the worker unchecked. On one
  core a store needs 3 to 4 s, so the margin was thin. It now waits for the store.
- Every starting worker queried partition 1, and then every partition. It now reads its node's partitions.

## Latency of a rolling upgrade: the goal of 250 ms is missed

Six nodes, each pinned to one core, three zones restarted in turn, 300 steps/s per node, 30,000 streams,
C1 only, with the ahead-of-time cache. The rest of the machine was busy with other work.

| Return of leadership | Worst ms without restarts | While a zone stops and starts | While its leaderships return | p99 of that return |
|---|---|---|---|---|
| All groups at once | 115 | 350, 516, 225 | 668, 639, 848 | 358-453 |
| At least 1.5 s apart | 118 | 272, 147, 170 | 322, 283, 254 | 91-139 |

Each row is one run, with a figure for each zone.

The guess was that the handoff away from a stopping node is the costly one. It is the return: the restarted
node has run only a follower's code. In a profile of that second, the compiler threads had 36% of the
samples of both processes, against 2% five seconds later, and class loading had 5%. All of a node's groups
returned in the same 10 ms, because the pacing of 1 ms per command per second was below the fixed 500 ms delay.

Those runs left 9 s between zones. The audit's rolling upgrade stops the next node as soon as the last one is
ready, and on overloaded cores a write waited 4.7 s: the stopping node gave its groups to the cold one at once,
around the pacing. A stopping node now first waits until the paced returns in its groups have ended.
The same seed then passed with 1.1 s, but on nine cores of its own, so that does not isolate the change.

One run of `scripts/bench upgrade --heap 1g` with both changes: three nodes and the load on nine cores, 3,000
steps/s. The next build has no ahead-of-time cache there. It found no violation, and 7,210 stale appends
were refused, of which 7,056 were probes.

| Phase | p99 ms | Worst ms |
|---|---|---|
| `baseline` | 17 | 37 |
| `upgrade` | 51 | 403 |
| `rollback` | 67 | 222 |
| `upgradeWithFaults` | 724 | 1,551 |
| `finalized` | 12 | 23 |

Not tried: running synthetic steps through both processes before the node becomes eligible.

## Load from several machines

- Shards share nothing, so they need no coordinator and merge as files. The cost is the skew: each has its
  own Zipf distribution. One distribution over 9M streams would send about 6% of all steps to one core.
- Real workers send few stale appends: 78 in a rehearsal with six restarts and a 10 s pause, because they drop
  their queues when they learn of the handoff. A deliberate stale owner added 6,953 in the same run.
  The two are reported separately.

## From 0.3.0 with a ramp and a shadow

Three nodes of 0.3.0 had an unfinalized takeover and a ramp of 30%, and six HTTP clients sent about 130 signals/s. In one run on three cores, the nodes were upgraded one by one, the upgrade was finalized, and both deploys were rolled back.
The shadow survived, and the ramp got 34%, 30% and 28% of the new workflows before, during and after the upgrade. All 2,524 totals were right, `pinlog replay` matched 12,643 records, and the slowest signal took 1.4 s.
A second application rolled back to a takeover that 0.3.0 had reverted, and its closed workflow kept its result.
