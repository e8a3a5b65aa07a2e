# Baseline

Commit `30f2fb1b3844`, tag `baseline`: the first complete system, before any speed work. Later
versions are measured against it. In a clone without the tag, `git tag baseline 30f2fb1b3844`
restores it.

## Method

One otherwise idle 32-core AMD EPYC virtual machine with one ext4 disk, JDK 25, PostgreSQL 15. Three
local nodes, three replicas, fsync on, 3 GiB of heap for each store and worker. Events have 512
bytes, and streams are drawn from Zipf(0.99). `append` and `steps` pin all nodes and workers to 6
cores. Every finished run audited every record and found no violation.

`append` ran twice and the others once, so treat differences under about 20% as noise. The SLO rate
(p99 at most 25 ms) comes from five bisection steps of 10 s each, and is the noisiest figure.

## Figures

| `scripts/bench` | Figure | Measured | Goal |
|---|---|---|---|
| `append` | `appendsPerSecond` | 68,536 and 67,580 | about 320,000 |
| | `sloAppendsPerSecond` | 14,992 and 16,895 | about 210,000 |
| `steps` | `stepsPerSecond` | 53,867 | |
| | `sloStepsPerSecond` | 5,049 | about 140,000 |
| `deploy` (2M streams, 120,000 steps/s) | | did not finish; see below | |
| `deploy --streams 500000 --rate 30000` | `maxMs` | 140 | 250 |
| | `p99Ms` | 46 | 25 |
| | `deploySeconds` | 36.5 | |
| | `rollbackSeconds` | 0.08 | 5 |
| `import` (10M rows, unthrottled) | `copyRowsPerSecond` | 241,227 | 600,000 |
| | `feedChangesPerSecond` | 58,148 | 100,000 |
| | `maxFenceMs` | 82 | 1,000 |
| | `p99Ms` of other workflows | 176 | 25, at the default rate limit |

The append and step goals are multiples of batched PostgreSQL, which an earlier experiment on the same
kind of machine measured at 160,000 appends/s, and 70,000 within the SLO. This commit does not run
PostgreSQL side by side.

## What failed

**The full-size `deploy` run.** Before the takeover the cluster carried 117,268 of the 120,000
steps/s offered, at p50 61 ms, p99 1,565 ms and a maximum of 1,976 ms: it was already saturated.
Preparation yields to live traffic, so the takeover had not finished 5.5 minutes later, when the run
was stopped with 63 GB on disk.

**The legacy writers missed their rate.** They were asked for 15,000 changes/s and committed 920,895
in about 75 s, so `import` ran at roughly 12,000.

## Where the time goes

Six cores at 68,000 appends/s is 88 µs of CPU for each replicated append. A separate measurement of
the partition state machine over RocksDB alone, on a loaded machine, gave 38 µs for each replica
([history-store.md](history-store.md)). The store is therefore the first suspect; no whole node has
been profiled yet.
