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
- Truncation ended the elections that a long append caused, but not the delay of `LARGE_REQUESTS`. Its cause is unknown. With the large
  HTTP clients in a process of their own, and no long append, the worst step is 0.5 s, so the benchmark's own JVM and the disk are candidates.
- Early throttling has no measurable gain.
- During `TIMER_BURST`, workers miss heartbeats and lose partitions. The cache's weights omit pending tasks, so the collector is a candidate.
- A takeover must replay the histories that the faulty code wrote, and runs that code to compare queries. Its duration follows their cost.
- On one core, a permit of each kind leaves too little for everything else. A share below one thread needs pauses between calls.
