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

## Nine machines, with deletion and standbys

A model that wrote none of the product's code repeated the audit. **No run on nine machines passed.**
[The last](#run-4-on-e3284fd6) violated only P6. No completed run found lost data or a wrong answer.

Nine virtual machines with two cores each formed three zones with 32 partitions and an 8 MiB log. A tenth, with six cores, ran both commands below,
and split a partition every 45 s. Runs 2 and 3 also purged repeatedly. The audit supplies the ramps, rollbacks and cutovers.

```sh
scripts/audit --address NODES --seconds SECONDS --seed SEED --sink-host HOST --allow-other-applications
scripts/bench faults --address NODES --seconds SECONDS --seed SEED --rate 1000 --streams 2000
```

| | Run 1 | Run 2 | Run 3 | One machine |
|---|---|---|---|---|
| Commit, seed | 5e07b36b, 20151 | 4d1072a1, 20152 | 187e2375, 20153 | 187e2375, 20154 |
| Load | 570 s, 490,986 calls | 300 s, 265,211 calls | 340 s | About 35 s, 30,596 calls, three nodes |
| Splits, cutovers, purges | 12, 20, 0 | 6, 10, 7 | 6, 12, 5 | 1, 3, 0 |
| Faults | Power loss of nodes and a zone, one-way partitions, pauses, slow disks, clocks ±1 h, a replaced machine | Power loss of one and of all nodes, a zone's graceful restart, an empty disk | Power loss of a zone, one-way partitions, a pause, a slow disk, a clock +1 h, a replaced machine | An empty disk, a split, a kill |
| P1-P3, P5, P7-P10, P12, backups, retention, subscriptions | Hold | Hold | No verdict | Hold |
| P4 | No evidence for migrations | Holds | No verdict | Holds |
| P6 | **Violated** | **Violated** | **Violated** | Holds |
| Slowest timed signal, plain append, counter step | 3.4 s, 1.05 s, 4.2 s | 18.6 s, 16.8 s, 21.2 s | Counter step 3.5 s | 0.31 s, 0.16 s |
| P11 | Holds | Holds | The drain check failed; see below | Holds |
| P13 | **Violated:** 5.5 s | **Violated:** 3.0 s | Not reached | Holds |
| Operations | Failed, from the test | Failed, from the test | No verdict | Holds |

Run 3 was stopped before its report, when its machine time ended. In run 1 the clients' machine was overloaded, at a load average of up to 13.

| Miss | What is known |
|---|---|
| A replaced node: 4.2 s in run 1 | It skipped its warm-up, which 4cdea197 fixed. In run 3 it warmed up, but steps took 3.4 s while it created its JVM cache in the background and got its first partition |
| A one-way partition: 3.5 s in run 3 | Two elections ended about 2.5 s after the fault began, on JVMs that had had 30 s of load. Not diagnosed. Run 1's three took at most 1.7 s |
| Power loss of all nodes, in run 2 | About 12 s of the wait had no quorum. Workers became available 4 to 5 s after the first elections, and the backlog took about 5 s more |
| 2.0 to 2.6 s, a few times in each run | Mostly within 40 s after a fault had ended. Not diagnosed |
| `STALLED_CLIENTS`, the only trial that failed P13 | Both runs predate 0d0ed87c, which paces large pages. With it, the trial's slowest step took 1.5 s in run 4. New subscribers also scan other applications' records, which an empty benchmark cluster hides |
| The drain check in run 3 | The reported account had a timer from while its leader's clock was an hour ahead, so it was due an hour later. Keep forward jumps well below the drain timeout |

`bench faults` ends by replaying every application, and reported one mismatch in run 2, and up to 19 in run 3. The one example that each run printed
had the decisions of a release that the audit deploys as faulty on purpose, while those deploys were still running. The others were not examined.
In run 2, the audit's own final replay found none. Do not overlap the two commands' ends.

`bench upgrade --from` release 0.1.0, with `--nodes 3 --streams 20000 --rate 2000 --steady-seconds 3`, upgrades, returns, upgrades under faults and finalizes.
On a shared machine it had no violation on 5e07b36b or 187e2375, and its worst steps took 1,046 and 967 ms. In a mixed cluster, a new leader's refused
deliveries reached the old replicas' logs. After the upgrade the replicas scrubbed equal, and the refusals were listed.

### Run 4, on e3284fd6

A second model, which also wrote none of the code, repeated run 3 once, with the same seed, workload, limits and fault schedule.
The clock jumped by 5 s instead of an hour, and the clients' machine had eight cores, at a load average of at most 4.8.
**Both commands failed.** Neither found lost data or a wrong answer. The later change to the client's reconnection, 5b116214, was not in the build.

The audit recorded 307,105 calls in 340 s, with 6 splits, 15 cutovers and 6 purges. Two more purges reported unreachable nodes. `bench faults` had 345,655 acknowledged writes.

| Promise | Verdict |
|---|---|
| P1-P5, P7-P12, backups, retention, subscriptions, operations | Hold |
| P6 | **Violated** by 15 of 20,174 timed signals, and by 214 counter steps. The slowest plain append took 1,161 ms, and the slowest write during an import 1,619 ms |
| P13 | Holds. The slowest step took 1,454 ms (`STALLED_CLIENTS`), and a timer was at most 999 ms late (`LARGE_STATES`) |

Times count from the start of the audit's load. No fault took a partition's majority. Traffic between the virtual machines went through tunnels that used their cores.

| Time | Fault | Timed signals over 2 s | Counter steps over 2 s |
|---|---|---|---|
| 2-3 s | None. The audit's clients and first rollouts started on a cluster that was 45 s old | 11, from 2,139 to 2,444 ms | 16, up to 2,181 ms |
| 9-15 s | None. The first purge had started at 4 s | 3,062 and 2,546 ms | 198, up to 2,893 ms |
| 19 s | A node could not send to its peers for 8 s | 0 | 0 |
| 44 s | A pause of 8 s | 0 | 0 |
| 61 s | A clock jumped 5 s forward, and back after 8 s | 0 | 0 |
| 74 s | A disk had 20 operations a second for 12 s | 0 | 0 |
| 99 s | A node received nothing from its peers for 8 s | 0 | 0 |
| 129 s | Power loss of a zone, which restarted after 6 s | 0 | 0 |
| 181 s | A machine was replaced. Its empty node started at 192 s | 0 | 0 |
| 210 s | That node was receiving its last replicas and warming up, just after a split | 2,018 ms | 0 |
| 261 s | That node had led the stream's partition for 5 s, and was creating its JVM cache in the background | 2,591 ms | 0 |

The table shows what coincided with each delay; none was profiled. The last row repeats run 3's miss on a replaced node.
Run 3's miss in the first one-way partition did not recur, but the delays before any fault suggest that cold JVMs contributed to it.
The nodes had little spare CPU: in one sample at 217 s, five of the nine were at 96% or more.

The two commands' ends overlapped again, and `bench faults` reported one replay mismatch: a withdrawal without its fee.
The release history shows an unfinalized takeover at that time, and that the cluster refused to finalize it because of the same record.
After the audit had repaired its deployments, `pinlog replay` found no mismatch in the 4,524 streams of its five stream types, that stream included. Ten had diverged by rollbacks.

The same model read six test changes, without running those tests. None relaxes an assertion or a limit.

| Commit | Finding |
|---|---|
| a411f7ed | The migration keeps a field. In run 4 the migration check ran 12,301 times |
| 187e2375 | The restored run's checks are unchanged, and `DeletionBackupTest` covers the read-only archive. `--address` does not reach this code |
| 25fe9a64 | Local runs are unchanged. With remote nodes, neither the log nor the result says that the import was omitted |
| 0eea9ea5 | It skips only batches without a response. A stream that ends without one still yields an error |
| e3284fd6 | The assertions are unchanged, but no test passes `--base-port=0` to the command any more |
| 470cb77c | With fewer than four cores, one stream loops instead of two. That still equals the test's one carrier thread, but only larger machines test more loops than carriers there |

### Found by reading and by use

| Defect | Outcome |
|---|---|
| P9: after 10 of 20 workflows had expired, a split lowered a keyed total from 20 to 10, with higher watermarks and no error. The audit's projector deletes its rows, so it cannot see this | Such a split is cancelled (acd2846d), and the total then stayed. The controller retries every 30 s without a log line, and the cluster is never `balanced` |
| The audit's migration did not read, and then dropped, a new field of its state | Fixed. Every audit had failed meanwhile, and no test of the suite noticed |
| A restored archive became read-only, so the audit's restored tickets could never expire | The audit takes the archive over |
| `bench faults --address` waited forever for remote nodes to reach its loopback PostgreSQL | It omits that import |
| With `--address`, nothing related a slow write to a fault | `delays.csv` |
| A leader whose clock is ahead expires workflows early, which only an archive makes recoverable | Documented, and not fixed. It is the one place where a clock can lose data |

### Promised, but not audited

Only other tests cover these:

- Erasure. The audit reads no files. One manual purge left no trace of a deleted payload.
- Projections in PostgreSQL, totals across deletions, the public gRPC services, security, full disks, resizing and S3 archives.
- Feature level 1 under the audit's clients. `bench upgrade` sends only counter signals.
- With `--address`: archives and imports from PostgreSQL. So no power loss has tested an archive's fsyncs.
- P6 at half of the peak load. The audit's own rate is about 700 requests a second.

## Later tests on real processes

A model that wrote none of the code tested the changes of release 0.4.0 through HTTP and the command line, with its own clients and checker. It found most defects by reading, and then showed them on real processes.

| Defect | Outcome |
|---|---|
| Before a finalization, a closed workflow was archived with the release that computes another state for it. Its result changed for good, and the finalization then passed | Fixed in 4b7d17d4 |
| After two takeovers, a reset stored that wrong state, because it compared only the last two releases | Fixed in 4b7d17d4 |
| A consistent search had that release's value, while a query had the shadow's | Fixed in 5263f0ce |
| If the second takeover was the fix, a query got the faulty release's result and reverted the fix, and the archive kept that result | Fixed in 1e205ed7 |
| After a split, a consumer group's checkpoint stayed inside a window, and blocked deletions | Fixed in 9d844ff6 |
| A trigger of a time that ran more than 20 runs ago terminated the open run, and started none | Fixed in d91ba27e |
| The TypeScript client sent a `Map` as `{}` | Fixed in 5eb6805c |
| A scrub fails on the corrupt last copy of an unused JAR. The audit found this one | [Fixed](bugs/scrub-fails-on-unused-release.md) |

The first four have one cause: several components each choose the release that speaks for a stream. The transfer model found none of them.

These found nothing:

| Test | Size |
|---|---|
| Backups to a directory and to MinIO, under kills, pauses, power failures, outages of MinIO, splits, purges and rollouts. Restores, some interrupted, were compared with the clients' record: records, replies, refusals, rows, searches and cursors | 3 runs, 8 restores, up to 54,000 records |
| Remote effects, a consumer group and events in two of those runs | Over 1,500 completions and 3,900 acknowledgements |
| One flipped bit in each object of a backup in MinIO | 9 objects |
| Transfers interrupted at a chosen file operation, then a scrub and repeated request IDs, with 300 KB for filters | 12 interruptions, 550,000 appended records beside the bulk |
| Transfers between 0.3.0 and this build in both directions, backups across the upgrade, and restores that lose a node | 1 run |
| Finalization of 15 kinds of history on which the new release differs, and their rollback | 30 takeovers |
| A remote effect in 5 states, with 11 repairs and rollouts | 55 cases |
| A migration of timers while they fire and a node is killed | 600 workflows |
| Schedules through a kill, a pause, a split and a restore | 15 schedules |

One backup run had 346 reports from a checker that refused the `DELETED` records of streams from before a group's creation. Only the first 14 were read; the corrected checker had none in the next run.

Gray failures beyond the audit's, stop permits, clock jumps, tracing and the fix of `projection wait` were only read.

Two audits ran three nodes without C2, and their clients, on four cores that other tests partly shared:

| Seed, commit, faults | Violated |
|---|---|
| 470101, 22a90de4, 33 | P6: 9.0 s with a slow node, and up to 4.3 s in nine other kinds of fault |
| 470102, 06b5ae15, 22 | P6: up to 6.1 s. P13: one check of timers beside large states, with a delay of 1.1 s. P1: only the scrub, which could not repair a damaged JAR. The nodes' logs were deleted by mistake, so that this JAR was unused is inferred from a reproduction |

## The features of 0.4.0 in the audit

A model that wrote none of the product's code compared the promises with the audit's checks.

| Promise | Before | Now |
|---|---|---|
| A remote effect has one lease at a time, one outcome, and a stable key | Unchecked | `LeaseChecker` |
| A time of a schedule starts at most one workflow; the overlap and missed-run rules | Unchecked | `ScheduleChecker`, for five of the six overlap rules |
| A consumer group gets every record until it acknowledges it, in order | One consumer that sent the partitions' commands itself, and did not require every record | `ConsumerGroupChecker`: three competing HTTP consumers |
| A migration's timers take effect once | Unchecked | `MigrationTimerChecker` |
| Every retry gets a signal's one reply | Checked without waits | Also HTTP waits that span faults |
| A consistent search has every earlier record | Compared only after the drain | Also during faults and takeovers |
| Server-sent events arrive once, in order | Unchecked | Checked across reconnections to other nodes |
| A parent gets each child's outcome once; a final refusal is the only outcome | Checked | The same |

Still only in other tests: revocation, bindings, business keys, rate limits, triggers and cron expressions, erasure, the fence of a failed-over source, and the new clients' checks in a restored cluster.

`FindingsTest` damages a record for each check. In addition, these changes were compiled in front of the class path of three nodes, in one run of 25 s without faults:

| Change | Violations |
|---|---|
| Any token passes `Leases.checkLease` | 15 of 38 successions of leases, and 40 of 245 outcomes |
| A late acknowledgement counts for the current batch | 8 records never acknowledged, 4 early batches, 12 repeated records |
| A run does not wait for the previous one | 31 of 33 runs |
| A skipped run is not counted | 4 of 60 statuses |
| A run gets a second start signal | 48 of 48 runs |
| `MigrationContext.cancelTimer` does nothing | 5 of 20 migrated workflows |
| A search ignores `consistent` | 16 of 18 searches |
| `Last-Event-ID` repeats its event | 12 of 106 events |

The checks of completions and of awaited replies have failed only in `FindingsTest`.

### Runs and further tests

The same model ran these on three cores, which are too few to judge the limits of 2 s. The scripts used HTTP and the command line.

| Defect | Outcome |
|---|---|
| After two takeovers that reproduce a closed, diverged stream with another state, the finalization passed and its result changed. 1 of 300 random sequences found it; 0.3.0 needs only one takeover | Fixed in 3ab91c18, and checked again |
| `rollback --to` past those two takeovers changes that result too | Fixed in 5532080d, and checked again |
| A changed case of `LeadershipPolicyTest` hid that a node with a delay of 3 s no longer moved a partition if only one peer had no delay | Fixed in c3f8efaf |
| A finalization was not refused within 200 s, although both followers had found the mismatch: the slow leader had to find it again | Changed in 3708457e. Not repeated with that logic |

| Test | Size | Result |
|---|---|---|
| The new clients alone | 12 faults, 1,249 remote effects, 275 scheduled runs, 156 migrated timers | No violation |
| `scripts/audit --nodes 3 --small-jvms --faults 5 --seed 470201`, on 752e4441 | 87,124 calls | P6 violated, by up to 9.1 s. P13: the `CRASHING_EFFECTS` trial saw no crash, and was not diagnosed. All else holds |
| The same with `--seed 470202 --kinds SLOW_NODE,WIPE_DISK,KILL_NODE,KILL_DURING_SPLIT,POWER_OFF`, on 3ab91c18 | 3 faults | **No verdict.** 120 s after `WIPE_DISK`: "Node is unreachable: no response within 2000 ms". All nodes ran, and the new one had led groups for a minute. A build shared the three cores for part of that time |
| The same seed on 4b7efb38, with no build until the faults had ended | 128,319 calls, 53,273 of them indeterminate | **Failed**, with no loss or wrong answer. P6: up to 30 s. P13: timers 1.2 and 1.6 s late, and again no crash in `CRASHING_EFFECTS`. Two rollouts exceeded 150 s: "Finished REPLAY: 1 streams and 25 records in 86391 ms". P11: 68 waits for a reply exceeded the client's 120 s, although every effect ended once. No migration met a timer |
| Random takeovers, finalizations, rollbacks and retirements with six faulty releases. Closed workflows must keep their results in queries, searches and archives | 200 sequences, of which 80 began on 0.3.0 | No violation. Before 752e4441, 1 of 60 failed |
| Takeovers and finalizations that differ on one of 6,001 streams, on one-core nodes whose leader's worker ran under half of the time, with kills, a pause, deletions and a split | 7, on dda2ee73 | Each had the right outcome, in 14 to 27 s |
| A standby region in a directory: a wiped, a killed and a paused standby node, a killed shipper, splits, a purge, a killed promotion, and a failback. Histories, request IDs, rows, a consumer group, a schedule and erasure were compared | 3 promotions on c6888c3f, 18,416 records | No violation. With one standby node down, a split of the primary prevented the promotion until that node returned, as documented |
| Three scripts that race for stop permits and restart their nodes | 28 permits | Twice a permit preceded the script's probe of the restarted node. Its log shows that it had returned its own permit and was listening |
| One node's clock off by 5 s to 2 h, during those restarts | 457 timers, 110 scheduled runs | No early timer, run or expiry, and no wrong record time |
| The same on changing nodes | 427 timers | Some records were 40 s early or 5 s late, and timers fired early. Both times, a node had stopped while its clock was wrong and so kept that vote, and then a second clock went wrong. [That leaves no majority](../docs/reference/node.md#clocks) |
| `projection wait`'s route, then a read of the row, during those faults and rebuilds | 1,513 waits | Each row had the record |
| The console in Chromium: a search, a rollback, a parked and a deleted workflow, an import with a paused importer, and an outage of one, two and three nodes | 27 screenshots | No wrong state. "Records on all disks" omits the unreachable nodes, and a listing without a quorum says that the answering node "did not respond" |

Not tried: a standby with S3, security or a rival standby, and `projection wait` with PostgreSQL.

### Where the guarantees promise less than those of 0.3.0

| Place | Did 0.3.0 keep it? | Must it be so? |
|---|---|---|
| Processors and memory are correct | No: a known issue | [Argued](write-hashes.md#what-no-check-can-prevent), except that answers from a majority would prevent it, which was rejected for its cost |
| P2: a wiped member can found a second cluster | No: a known issue, and a wider one | [Shown](cluster-identity.md#a-second-cluster) for this setup. A required `--cluster-id` would be safe, and was rejected as inconvenient |
| P3: determinism includes the state, on every runtime | No: known issues | [Proved](background-replay.md#what-no-check-can-exclude) |
| P3: before a finalization, closed histories replay only on an earlier release | Partly. The same held, but the next takeover finalized first | No. It is [a trade-off](rollback-fence.md#a-hotfix-before-the-finalization) for fast hotfixes, and the cause of the defects above |
| P3: the cluster's time tells a diverged history from a later one | No: its result changed after one takeover | No. It was [the simplest evidence](rollback-fence.md), and makes a result depend on clocks |
| P8: a restored copy or a cascaded standby accepts legacy writes | No: a known issue | No proof is written down, though a server that no node has reached cannot be fenced |
| P9 and deletion: `allowIncomplete`, and reads that fail | The waiver existed. Rows were returned with an error | The new promise is stronger |
| P10: a rejected request ID can no longer succeed later | Yes | [Shown](request-outcomes.md#problem): it contradicts a final refusal |
| P10: no error is final at feature level 3 | **Yes, for the Java client and the command** | No. The attempt fences were deleted, so a cluster loses that promise between its upgrade and `finalize-upgrade` |
| P10: no attempt may be delayed for more than seven days | Yes, for those clients | Only for bounded storage, which the journal assumes |
| P10: a refusal reflects a state since the first attempt | Yes: it was current | It follows from stored refusals |
| P10: an effect that is decided again can get another key | No: a known issue | No proof is written down |
| P12: `--keep` beyond the last deploy | Yes | No. It refuses an ambiguous command, and changes no outcome |
| P6: an upgrade and a cutover on 400 machines, and releases that a successor has not loaded | Not measured, and a known issue | No. These are open bugs |

### The audit of the last product changes

Seed 1208056341 had 33 faults and 701,377 invocations on five nodes and 16 cores, beside other tests. Only P6 failed: 5.1 s between a paused worker and a one-way link, and for imported streams 4.5 s during a latent corruption and 2.5 s in a move.
None is traced. One handoff job took 5.5 s for 363 records. The restored cluster's node was killed by mistake and restarted, and its checks then passed.

## The audit of 0.5.0

A model added what testers had checked only with their own clients. Each check fails in `FindingsTest` or `EditScriptTest`; none was tried against a changed server.

| Gap | Now |
|---|---|
| Delayed repeats of edits | `EditScript` sends the attempts of earlier calls again after each edit of a schedule. Indexes, groups and settings are not covered |
| Subscribers on a node without peers | One on each node must get a record or an error within 12 s. The existing partitions lasted 3.5 s, so `PARTITION_PEERS_LONG` is new |
| One full disk | `FULL_DISK` |
| A majority of full disks, and revocations | `AccessScript`, on a secured cluster of its own with plain appends and reads. TLS would hide the senders from the proxies, and the scripted clients of the main cluster do not retry `DISK_FULL` |

Bindings, business keys, rate limits, cron expressions, erasure, JDBC, gRPC, resizing and a missing fsync are still not audited.

`CRASHING_EFFECTS` had twice seen no crash, on three cores. Its evidence is a stored failed attempt, and an effect loses an attempt only at a crash in which it ran alone. That can take two starts of handler processes at a low
priority, and the trial deployed the fix after 6 s regardless. It now waits for that attempt. The cause comes from reading: the miss did not recur on seven cores, before or after the change.

### Runs

The first three had five nodes and their clients on seven cores of a shared machine, and together all 35 kinds of fault. **Each reached its verdict, and violated P6 and nothing else.**
The cores were 100% and 99% busy during the faults of the second and the third; the first was not sampled. Simulator tests used one or two of them during the third.

| Seed | Build | Faults, invocations | Timed signals over 2 s | Slowest signal; before any fault | Slowest plain append; write during an import |
|---|---|---|---|---|---|
| 7219314 | f00f7af3 | 11; 149,003 | 147 of 8,114 | 6.9 s; 2.5 s | 3.0 s; 0.8 s |
| 23814827 | The new checks, on f00f7af3 | 12; 347,122 | 162 of 22,961 | 4.7 s; 2.9 s | 1.6 s; 1.9 s |
| 18572678 | The same, on 44051f1f | 12; 210,773 | 334 of 11,892 | 5.8 s; 2.7 s | 1.9 s; 6.1 s |

Each missed the limit before its first fault, so these runs cannot tell a slow failover from a shortage of CPU.

| Wait | What the logs show |
|---|---|
| 6.9 s | It began 1.3 s before `PARTITION_NODE`, in the backlog of a power failure. The workers had just spent 5 to 11 s loading releases. The elections ended 1.2 to 1.5 s after the partition began |
| 4.7 s | A node of `ROLLING_UPGRADE` was loading its releases, which took 23 s, and warming up |
| 5.8 s | A wiped node was being rebuilt. Not traced further |
| 6.1 s | A change log's writers stopped 1.5 s before `FLAPPING_LINKS`. The marker was compared 3 s later, after four elections, and the buckets went live another 2.5 to 3 s later, when no partition was electing. Not traced further |

The live transfers drained in 11, 36 and 15 s, and the restored ones in 33, 69 and 14 s, including their checks. No run reported a long wait, so the [155 s](fault-runs.md#the-audits-silent-minutes) remain untraced.
In the second run, `LATENT_CORRUPTION` came first and found no run to damage, so it only wiped a node.

A fourth run tried to leave spare CPU with `--nodes 3 --small-jvms --faults 8`, seed 24885861. The cores were still 87 to 99% busy. **It too violated only P6:** 112 of 5,841 timed signals, 45 of them to the busiest stream, and one write
during an import, by 2.2 s. No plain append exceeded 1.1 s. The slowest signal took 4.0 s in `FLAPPING_LINKS`. Its partition kept its leader through the first cut, had a takeover's handoff 0.9 s into the wait, elected another leader at 2.9 s,
and answered 1.1 s later. Whether that sequence stays below 2 s on idle cores is unknown. No run of this build has passed.

## On idle cores

At 1b472f5f, three runs with fresh seeds divided the 35 fault kinds among them, each alone on 32 AMD EPYC cores. **All three passed**, and there were no others. Each imported from PostgreSQL and from a change log.

| Seed | Faults | Requests | Withheld CPU time, s | Slowest signal; append; imported write, in ms | Isolation: worst step; timer, in ms | Slowest deploy of a fix, s |
|---|---|---|---|---|---|---|
| 133367217 | 12 | 145,197 | 46 | 887; 828; 752 | 204; 257 | 13.1 |
| 1941128208 | 11 | 198,588 | 515 | 1,019; 729; 1,868 | 771; 593 | 14.7 |
| 719364990 | 12 | 203,183 | 433 | 1,238; 746; 385 | 257; 211 | 14.6 |

The last column exceeds the goal of 10 s, which the audit does not enforce. The runs precede the fixes of reopened workflows, bursts of subscribers and two MySQL failovers, and the narrowing of the stale check.

| Seed | `--kinds` |
|---|---|
| 133367217 | `KILL_NODE,PAUSE_WORKER,PARTITION_NODE,PARTITION_INBOUND,WIPE_DISK,RESTORE_DISK,POWER_OFF,MOVE_REPLICAS,SLOW_NODE,ONE_WAY_LINK,KILL_DURING_SPLIT,LATENT_CORRUPTION` |
| 1941128208 | `FULL_DISK,PARTITION_PEERS_LONG,KILL_STORE,PAUSE_NODE,PARTITION_OUTBOUND,PARTITION_FLAPPING,ROLLING_UPGRADE,CORRUPT_DISK,METADATA_LOSS,SPLIT,SLOW_LINKS` |
| 719364990 | `KILL_WORKER,PAUSE_STORE,PARTITION_PEERS,PARTITION_LINK,KILL_DURING_REPAIR,RESTORE_WITH_LAGGING_PEER,POWER_OFF_WITH_CORRUPTION,KILL_DURING_MOVE,SLOW_DISK,FLAPPING_LINKS,NEW_IP_ADDRESS,RESTART_WITH_NODE_DOWN` |

## A model tester's record of 0.5.0

A model tester that wrote none of the code recorded requests through HTTP, gRPC and the three clients under faults, and checked them with its own checker. Six runs at f00f7af3 had 78 faults and 302,000 records.
Another tester repeated them after the fixes of that run's finds, with the seeds 73101 to 73105: 72 faults, 165,000 records and 1.6M assertions. The checkers reported all 36 damages that it made to the records.

Neither found a loss, a repetition or a wrong answer. They did not cover P6 to P8, P12, P13, backups, standbys, upgrades, clocks or unsynced writes, which `scripts/audit` and other testers' runs cover in part.
