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
