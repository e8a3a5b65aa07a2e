# Isolation of applications

In 0.1.0, 400 looping workflows delayed another application by 56 s, one `System.exit` restarted every worker repeatedly, and
17 stalled readers locked a node. Figures are single runs of three nodes and their clients on four shared cores. The current ones
are in [performance.md](../docs/performance.md#isolation).

## Decisions

| Problem | Chosen | Rejected without building |
|---|---|---|
| CPU time | The watchdog's ticks sample calls, and only an expensive application needs permits | A clock reading or a semaphore for each call, which every step would pay for |
| An input that times out | The receiver's worker remembers it | Parking the sender, which may belong to another application |
| Which effect ended a process | Repeat the running ones singly in a second process | Counting an attempt for all: they share a backoff, so all would fail together |
| Attempt counts | A field of the task's row, so it is deleted and moved with the task | A table of their own |
| A burst of timers | Scans skip a type by its index keys | An index by type, which needs a migration |

## Measurements

| Change | Before | After |
|---|---|---|
| Refuse 400,000 records while parsing the JSON, not afterwards: worst other step | 2.16 s | 0.04 s |
| Persistent trees for tasks: rate with 50,000 timers against 5,000 | 1/26 | 0.53, 0.28 |
| Read the starting record once, and pace the scan: rate with 50,000 timers | 2,414/s, 1,970/s | 9,134/s, 5,979/s, 6,057/s |
| Batch windows, `TIMER_BURST`: p99, worst step, worst timer | 4.7 s, 9.3 s, 33 s | 2.7 s, 7.1 s, 13 s |
| Timers do not yield after a move, and scans stop at the first future task | 2.7 s, 7.1 s, 13 s | 2.6 s, 5.3 s, 4.4 s |
| Truncate long appends before parsing, `LARGE_REQUESTS`: worst step | 10.3 s | 9.8 s |
| Throttle when busy calls outnumber the cores, `LOOPING_LOGIC`: worst step | 0.99 s | 0.85 s, 1.14 s |

## Wrong guesses and open problems

- The task map was not the only quadratic cost. Each batch of 512 timers read the record with all 50,000 decisions.
- Timers that were 30 s late looked like a request timeout. The logs showed partitions moving away from the loaded node and back,
  and each new owner held its timers for 5 s while any requests were queued.
- Truncation ended the elections that a long append caused, but not the delay of `LARGE_REQUESTS`.
- Early throttling had no measurable gain, and was removed.
- A takeover must replay the histories that the faulty code wrote, and runs that code to compare queries. Its duration follows their cost.
- On one core, a permit of each kind leaves too little for everything else. A share below one thread needs pauses between calls.

## Shares of measured cost

A temporary trace gave the time of each slow healthy step in each state of its `StreamMachine`, beside the collectors' logs and the CPU time
of each process. Figures are the worst step and the worst timer of single runs of 30 to 60 s. Most rows have several changes, which were not separated.

| Fault and machine | Where the step waited | Change | Before | After |
|---|---|---|---|---|
| `EXPENSIVE_LOGIC`, 4 cores | Not traced. Throttled batches left their window | One window per node, by measured CPU time and bytes. Blocking batches stay in it | 2.0 s, 1.2 s | 0.7 s, 0.5 s |
| `TIMER_BURST`, 4 cores | | The same | 3.4 s, 5.1 s | **4.8 s, 6.8 s; 6.4 s, 11.8 s** |
| | The append, for 2 to 3 s | Rows count too | 6.4 s, 11.8 s | 1.1 s, 1.8 s |
| | The scan | No read barrier, and a short first page | 1.1 s, 1.8 s | 1.1 s, 1.0 s |
| | The previous scan | Two recent scans may overlap | 1.1 s, 1.0 s | 1.3 s, 1.6 s: no gain shown |
| `LARGE_REQUESTS`, 1 core | Elections, and the retries after them | Paced reads, one turn at a time, a share per type | 65 s, 46 s | 8.5 s, 1.6 s |
| | Only HTTP steps: the only carrier was parsing 4 MiB | Large requests run on a platform thread | 4.6 s, 0.9 s | 1.9 s, 1.1 s |
| `STALLED_CLIENTS`, 1 core, 300 s | Not traced | Reads of large pages take turns | 14 s, 7.1 s | 2.5 s, 0.9 s |
| `HOT_STREAM`, 4 cores | The first burst | Slot credit | 3.6 s, 2.4 s | 1.7 s, 0.9 s |
| `HOT_STREAM`, 1 core | | The same | 1.0 s, 0.3 s | 1.1 s, 0.1 s |
| `LARGE_STATES`, 4 cores | Full collections, with 850 MB live | Weights count values and tasks; limits for a state, the cache and a job's batch | 105 elections | 6 elections; 3.1 s, 2.4 s |

The takeover of `EXPENSIVE_LOGIC` ran the old code over every history to compare query results. Restoring its snapshots instead, which small
states now have at every step, took that from 195 s to 8.8 s.

| Option | Result | Kept |
|---|---|---|
| Windows that follow latency | Replaced. They started at 64 per partition, and any other cause of latency shrinks a healthy application's window too | No |
| Worker on ZGC | `LARGE_STATES`: steps of 8 s, and 338 elections | No |
| A young generation of 32 MiB | `LARGE_STATES`: 1.4 s instead of 3.1 s, on another machine. Peak on one core: 20,400, 19,300 and 17,500 steps/s against 29,300, 26,800 and 26,800 | As an option |
| A scan of its own for a backlog of effects | 0.86, 0.59 and 1.01 of release 0.1.0's rate, against 0.88, 0.72 and 0.79 without | No |
| Handler processes without C2 | 4 s of CPU time instead of 7, of about 60 for the node. The rate did not change | No |
| No short time slices | `EXPENSIVE_LOGIC` p99 577, 484 and 280 ms against 1,314, 609 and 497, on a machine that became faster with each run | The slices stay for their [gain in appends](append-path.md) |

Wrong guesses and open problems:

- Logic time does not predict the store's work: a step that starts ten timers writes 21 rows on three replicas.
- Part of `LARGE_REQUESTS` was the generator. It stalled for 4.2 s, and its healthy HTTP clients shared carriers with the faulty ones.
- The handler process uses only a tenth of the CPU time of effects that do nothing. The store and the worker use the rest.
- The new faults found two bugs. A preempted replay reused its iterator and failed, and a restore that got no permit discarded its snapshot.
- On one-core nodes, a faulty backlog counts as the node's delay, so partitions move away and back. A young collection took up to 1.8 s on the slowest machine.
- A one-core machine was lost during a third run of `TIMER_BURST`. Whether it ran out of memory is unknown.

## A share of the collector's pauses

`LARGE_STATES` still failed the audit (seed 20270110: a timer 1,031 ms late). In one node on 3 shared cores, with `--seconds 20 --size-percent 20`, the worker was paused for 20 of 55 s,
and the collector's threads had half of its CPU time. Young pauses of 30 to 220 ms followed each other, and 12 full collections took up to 564 ms. No single pause reached a limit:
a timer needs a scan, a load, a step and an append, and each waited for another pause. The limit for this fault is therefore one pause, if the pauses are far enough apart.

| Option | Result |
|---|---|
| Delay every long call while the collector is behind | Rejected on paper: an innocent call of 300 ms would get only the offender's duty cycle |
| Select the offender by its state sizes | Rejected on paper: it misses a runaway call and the replays of a takeover |
| **Sample the running releases during pauses, measure their allocations on platform threads, and charge them** | Chosen. A wrong sample costs 32 thread starts |
| A share of a fifth, for pauses of 30 ms or more | 4 full collections; step 774 ms, timer 946 ms, against 1,004 and 846 without. The first burst consists of shorter pauses |
| The same with `-XX:G1ReservePercent=25` | 3 full collections; 619 and 684 ms. Not kept: a full cache would be marked continuously |
| **A tenth, also for frequent short pauses** | No full collection, 8 s of pauses; 550 and 723 ms |
| One measured call of a release at a time | Two nodes on 3 saturated cores: timers 1,452 and 1,348 ms against 1,784 and 1,063, and the fix's takeover took twice as long. Removed |

Those are single runs. These pairs ran simultaneously, each on 8 cores with steady CPU time and in tmpfs, and differed only in whether `CollectorShares` was active:

| `LARGE_STATES` | | Without | With |
|---|---|---|---|
| Three nodes, 30 s, full size | Worst step, ms | 1,327; 2,072 | 688; 737 |
| | Worst timer, ms | 1,238; 1,560 | 478; 635 |
| | The faulty application's steps | 738; 735 | 588; 554 |
| | Takeover of the fix, s | 50; 51 | 54; 60 |
| Five nodes, 6 s, 20% | Worst step, ms | 2,496; 1,368; 1,774 | 932; 945; 952 |
| | Worst timer, ms | 1,785; 1,153; 1,371 | 960; **1,030; 1,044** |
| | Takeover of the fix, s | 25; 25; 23 | 17; 19; 22 |

**The five nodes still miss the limit of timers**, and the audit itself was not repeated for this entry. In the local runs, the slowest steps were in the fault's first three seconds.
The code is cold then, the heap grows from 47 MB, and each of the workers assumes that it has all cores. Which of these matters was not separated.
The 2.002 s of `LOOPING_LOGIC` did not recur in two runs of 45 s (661 and 344 ms); nothing was changed for it, so it is unexplained.
