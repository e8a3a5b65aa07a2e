# The promise audit

## Problem

The other tests were written with knowledge of the implementation, so they share its assumptions. The
audit's checks come from the promises, the docs and the public interfaces alone.

## Decisions

**Linearizability without a search.** A general checker searches over orders, which does not scale to
25,000 indeterminate calls a run. Here the final history already fixes each stream's order, so a stream
is a counter that only grows, and every response bounds it. One sort and one sweep find any
contradiction. The workflow puts its checksum into each rejection reason, which makes rejections
reads too.

**A workflow built to expose errors.** Its state is mutable and changes before it rejects or throws, so
a leaked step changes every later checksum. All its releases have the same state layout and add their
name to the state: a foreign snapshot would load without an error, and the next query would show it.

**Its own legacy table.** The harness's legacy database has a fixed stream prefix, so it allows one
import per cluster. With a table of `(id, revision)`, a run completes four to seven cutovers, which meet
many more faults, and the writer can time the fence as a client sees it.

**Proxies instead of packet filters.** They need no privileges. One proxy per node is enough, because a
peer's handshake names the sender.

**Quorum from the placement.** If the cluster's own status decided when a partition had a quorum, it
would excuse every slow election. The injector computes it from the nodes that it made fail. Only the
end of such an interval comes from the cluster (`healthy`), so slow startup is not counted.

## Can it fail?

Unit tests damage a valid record once for each check. In addition, six entries of
`verification/simulator/mutants.txt` were compiled in front of the class path of a real three-node cluster:

| Removed | Faults | First checks that failed (violations) |
|---|---|---|
| Epoch check | None | Append after handoff is refused (189) |
| Position check | None | Stored append met its conditions (316) |
| Deduplication | None | Request ID is stored once (154) |
| Snapshot release check | None | Snapshot matches release and digest (74) |
| Read confirmation | 9 partitions and pauses | Operations are linearizable (7 of 25,262) |
| Restart rule | 1 `RESTORE_WITH_LAGGING_PEER` | Acknowledged signal is stored (457), and 20 other checks |

A missing fsync was not tried, because SIGKILL keeps the page cache.

## Runs

All on one shared machine with 32 cores, at load averages of 30 to 105 (200 for seed 7), so the times are not those of a
quiet machine. The test process's own stalls during the slowest writes stayed below 120 ms.

| Command | Commit | Faults | Size | Slowest write with a quorum | Other violations |
|---|---|---|---|---|---|
| `bench faults --seed 101 --rate 500 --streams 2000` | 24c05e3 | 20 | 79,541 writes | 4,793 ms | One, from the test; see below |
| `bench faults --seed 102`, 3 nodes, disk and power faults | 24c05e3 | 30 | 323,265 writes | 4,844 ms | 0 |
| `bench faults --seed 104 --heap 1g` | fefb88a | 20 | 214,948 writes | 6,313 ms | 0 |
| `audit --seed 2` | eb907cf | 18 | 125,828 calls | 7,985 ms | 0 |
| `audit --seed 3` | 0faa49e | 20 | 120,502 calls | 9,956 ms | 0 |
| `audit --seed 4 --kinds POWER_OFF --faults 1` | 0faa49e | 1 | 9,685 calls | 4,781 ms | 0 |
| `audit --seed 5 --replicas 5` | 2ede22e | 20 | 119,730 calls | 5,416 ms | 0 |
| `audit --seed 6 --address`, one store paused for 3 s | fefb88a | 1 | 13,093 calls | 6,344 ms | 0 |
| `audit --seed 7` | b6fb95e | 20 | 146,004 calls | 18,159 ms | One, from the test; see below |

No run lost a write or gave a wrong answer. Every one of them missed P6.

## Wrong guesses

- The first slow writes followed a power-off, and looked like a queue behind the backlog. The record
  showed otherwise: reads of the stream succeeded, while no signal did for five more seconds. Thread
  dumps showed workers that were reported ready and were still loading releases. That wait therefore
  counts, although it makes `maxFailoverMs` stricter than the time of an election.
- Restarts then seemed to be the only cause. Seed 6 missed the limit after a single pause.
- The scenario first counted a deploy as failed when its JAR could not reach a majority during a fault.
  That refusal is documented and retryable, so the scenario now repeats the deploy.
- The audit likewise failed P8 when `import abort` started during a power-off and exited with
  `UNAVAILABLE`. It now repeats such a command, and expects the same final outcome.
- The stall probe was meant to show an overloaded machine, but it reported only 117 ms at a load average
  of 200. It shows freezes, not a shortage of CPU.

## Release 0.2.0

No run found lost data or a wrong answer. The stalls on eight cores are not diagnosed; the longest followed power failures.

| Setup | Seeds | Result |
|---|---|---|
| Five nodes on 32 cores, 25 faults | 11 | Passed |
| Five nodes on eight virtual cores, 25 faults | 92121, 92131 | P6 violated |
| The same on an earlier build | 72121, 72131 | P6 violated, by 12.5 and 12.8 s. In the second, a timer was 3.3 s late (P13) |
| The same | 72101, 72111 | No verdict within 20 minutes |
| Five nodes on eight virtual cores, 10 faults | 92141, 92151 | The first passed. The second violated P6: 10.7 s after a power failure, 2.6 s after a killed worker |
| Nine machines for 75 s: one-way partitions, a clock jump, a pause and a power loss | 84391 | No violation. The command still fails, because `--address` takes no backup |
| Five nodes on 32 cores, final code, 25 faults | 441989085 | Stopped after 11 minutes, before its verdict |
| The same with 6 faults, beside the demo and an upgrade benchmark | 441989085 | P6 violated: 2.9 s in a network partition |
