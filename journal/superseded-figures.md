# Superseded figures

[Performance](../docs/performance.md) and the [known issues](../docs/known-issues.md) had collected comparisons between releases, so a reader could not tell what describes the current one. These figures were moved here for 0.5.0.
A failure that was not measured again stays in those documents. Unless a row says otherwise, the hardware is as in Performance.

Performance had also said that its unmarked figures were from 0.2.0 or earlier. Several failover rows and the standby region were from builds of 0.4.0, so it now only calls them earlier.

## Deploys

`deploy` has 2M workflows at 120,000 steps/s, here on one machine.

| Build | Result |
|---|---|
| 0.4.0, `--seconds 5`, alternating with three runs of 0.5.0 | Worst latency 1.6, 1.0 and 0.9 s, p99 0.5 to 1.2 s; takeover 42 to 50 s; rollback 0.3 to 0.8 s |
| Before 0.4.0, with an earlier replay throttle, while the host withheld 1,195 s of CPU time | **Failed.** The takeover took 354 s, with a worst latency of **54 s** and a p99 of 38 s. The run filled its 80 GB disk, and its audit then counted 7.4M violations, whose kinds were not recorded |
| That build with `--preparation-seconds 180`, with 577 s withheld | **Failed.** The takeover had not ended when the run was stopped after 560 s. It was not repeated |
| 0.3.0, one run | Worst latency 379 ms, p99 127 ms; takeover 29 s; rollback 0.11 s |

Three takeovers that were slowed to three minutes exceeded 2 s on one machine. On 400 one-core machines, earlier builds also exceeded it in a takeover and a cutover.
[Standby](standby.md) has the run in which three 8-core machines did not sustain the load, and two in which the generator stalled.

## Throughput

Medians of three alternating runs, with the worst in parentheses. In [such runs](fix-costs.md) of `steps`, `append` and `failover`, 0.2.0 and 0.3.0 differ by less than their runs do.

| Scenario | Peak per second | With p99 ≤ 25 ms |
|---|---|---|
| `steps --seconds 6`, 0.4.0 | 106,400 (79,900) | 49,900 (30,000) |
| `append --seconds 12`, 0.2.0 | 285,000 (237,000), at a p99 of 136 ms (150) | 155,000 (135,000) |

- An HTTP signal cost 342 µs on 0.3.0, against 248 µs later, in one run at 14,000/s.
- The build that alternated with PostgreSQL had 4.8 times the peak of the tag `baseline`.
- Release 0.1.0 ran the first 40,000 empty effects at 1,010 to 1,310/s on one core, against 780 to 1,070/s in a later build (three simultaneous pairs).

## Failover

| Command and hardware | Fault | Worst latency |
|---|---|---|
| `faults` before the fixes of permits and loading, on 6 or 7 nearly saturated cores, five runs | 20 random faults each | All recovered. 1.6 s in one, and **3.6 to 5.9 s** in four |
| The same on a busy machine, two runs | The same | **2.9 and 3.7 s**, each after a power failure |
| `scripts/audit` on that busy machine, two runs of 0.3.0 | 25 faults each | **2.6 and 2.9 s** |
| The same with steady CPU time, three runs | 10 or 12 faults each | 1.3 and **3.0 s**; one ended without a verdict |

## Background replay

Three test runs of earlier builds reported mismatches, which were neither explained nor reproduced.

## Failover and isolation before the runs of 0.5.0

On builds of 0.4.0, a pause cost 0.8 to 1.4 s and a kill 0.7 to 1.6 s in five runs of `failover`, and 0.8 to 1.9 s and 0.4 to 0.8 s in four with the mix. On 0.3.0, they cost 0.9 to 1.5 s and 0.2 to 1.8 s.

`scripts/bench isolation` on 0.4.0, with the nodes and the generator on 8 cores of a machine with steady CPU time, and their data in tmpfs.
The figures are the healthy application's, for each run. **Bold** ones exceed the limits: 2 s for a step, 1 s for a timer and 10 s for the takeover of the fix.

| Options | Worst step, s | Worst timer, s | Takeover, s |
|---|---|---|---|
| `--faults LARGE_STATES --seconds 30` | 0.69; 0.74 | 0.48; 0.64 | **54; 60** |
| `--faults LARGE_STATES --seconds 6 --size-percent 20 --nodes 5`, the size of `scripts/audit`, on new JVMs | 0.93; 0.95; 0.95 | 0.96; **1.03; 1.04** | **17; 19; 22** |
| `--faults LOOPING_LOGIC --seconds 45` | 0.66; 0.34 | 0.55; 0.40 | 1.7; 1.6 |

A takeover replays every record that the fault has written.

The other faults, and smaller machines, **have not been measured on 0.4.0 or this release**. These are single runs from before 0.3.0 on virtual machines, with five minutes
per fault, and one minute for the last two. Each cell has the worst step, the worst timer and the takeover, in seconds.

| Fault | Nodes and generator on 8 cores | The same on 4 cores | Nodes of 1 core and 4 GiB, `--address` |
|---|---|---|---|
| `LOOPING_LOGIC` | See above | 0.9, 0.6, 1.9 | 0.5, **1.2**\*, 3.9; other machines: **3.7**, **2.4**, 5.6 |
| `EXPENSIVE_LOGIC` | 0.4, 0.3, 8.3 | 1.1, 0.97, 8.8 | **2.1**, **1.5**\*, **57** |
| `CRASHING_EFFECTS` | 0.14, 0.11, 2.0 | 0.14, 0.12, 1.9 | 0.25, 0.11, 1.6 |
| `STALLED_CLIENTS` | 1.2, 0.3, 1.3 | 0.9, 0.5, 0.7 | **2.5**, 0.9, 6.5 |
| `LARGE_REQUESTS` | 0.7, 0.4, 7.9 | **2.3**, **1.1**, 9.0 | 1.2, 0.8, **22**; other machines: **6.3**, **30**\*, **35** |
| `TIMER_BURST` | 0.5, 0.7, **26** | 1.4, **1.1**, **46** | **4.0**, **2.6**, **106**; other machines: **7.1**, **5.4**\*, **225** |
| `HOT_STREAM` | 1.3, 0.15, **20** | 1.3, 0.8, **19** | 1.0, 0.6, **61** |
| `LARGE_STATES` | See above | 1.6, **1.8**, **51** | **4.6**, **4.3**, **59** |
