# What the fixes of 0.3.0 cost

**No cost is larger than the variation between runs.** By the medians, steps peak 2% higher than in 0.2.0 and appends 7% lower.
The step rate with p99 ≤ 25 ms is 20% lower, but varies by a factor of 1.9 within each build. Three runs cannot exclude a cost of that size.

Release 0.2.0 (`773a3414`) and `5c0861b7` ran in turn, three times each, on an otherwise idle 32-core AMD EPYC virtual machine.
Fixes after that commit are not measured. No run lost a write or gave a wrong answer.
The host withheld 75 s of CPU time during the second round of `5c0861b7`, and 2 to 16 s during the other five.

## Throughput

`scripts/bench steps` and `append`, with `--only PINLOG --runs 1 --seconds 12`, each alone on the machine.

| Figure | 0.2.0 | 5c0861b7 | Ratio of the medians |
|---|---|---|---|
| Peak steps/s | 117,959; 128,307; 101,554 | 121,692; 90,220; 120,773 | 1.02 |
| Its p99, ms | 382; 328; 469 | 412; 568; 381 | 1.08 |
| Server CPU per step, µs | 50.0; 44.9; 57.8 | 47.8; 63.1; 48.3 | 0.97 |
| Steps/s with p99 ≤ 25 ms | 51,606; 76,181; 41,255 | 64,648; 33,832; 41,515 | 0.80 |
| Disk bytes per step | 4,713; 4,604; 4,714 | 4,740; 4,608; 4,747 | 1.01 |
| Peak appends/s | 288,636; 284,949; 236,772 | 290,670; 226,248; 265,826 | 0.93 |
| Its p99, ms | 133; 136; 150 | 134; 171; 150 | 1.10 |
| Server CPU per append, µs | 20.3; 20.7; 25.0 | 20.3; 25.9; 22.2 | 1.07 |
| Appends/s with p99 ≤ 25 ms | 135,298; 231,520; 155,381 | 172,584; 148,475; 166,141 | 1.07 |
| Disk bytes per append | 3,665; 3,677; 3,671 | 3,672; 3,684; 3,684 | 1.00 |

The docs of 0.2.0 gave 151,000 steps/s, from another host. That release reaches 118,000 here, so the lower figure in today's docs is no cost of the fixes.
The removal of `G1NewSizePercent` [was suspected](bugs/large-states-pause-other-applications.md#cost) of costing a tenth of the peak. These runs do not show that, but none measured it alone.

## Failover

`scripts/bench failover` at `--load-percent 50` and 70 ran side by side, on 8 cores each, sharing the disk and the memory bandwidth.
Each cell has the seed, the peak in steps/s, and the worst latency of the pause and of the kill in ms. The ratio of the median peaks is 0.96.

| Round | Build | 50% | 70% |
|---|---|---|---|
| 1 | 0.2.0 | 71682310; 85,647; 1,146; 358 | 58518194; 81,944; 1,228; 700 |
| | 5c0861b7 | 1808453709; 85,908; 941; 239 | 1090312920; 83,553; 1,450; 654 |
| 2 | 0.2.0 | 423622027; 94,497; 1,200; 549 | 557540348; 96,457; **2,836**; 682 |
| | 5c0861b7 | 1353694396; 77,534; 1,066; 471 | 1273982557; 80,894; 1,126; 1,490 |
| 3 | 0.2.0 | 414886034; 87,001; 1,124; 328 | 114475625; 89,743; 1,760; 1,523 |
| | 5c0861b7 | 1452591808; 90,682; 1,043; 227 | 836780214; 89,724; 1,236; 247 |

## Earlier candidates

These also alternated with 0.2.0 on such a machine.

`scripts/bench steps` and `append`, with `--only PINLOG --runs 1 --peak-only --seconds 12`. The candidate is `0824a048`. No run had a violation.

| Figure | 0.2.0 | Candidate |
|---|---|---|
| Steps per second | 132,029; 144,865; 145,455 | 143,613; 140,761; 145,710 |
| Server CPU per step, in µs | 44.4; 35.8; 35.2 | 38.6; 37.4; 38.7 |
| Appends per second | 233,544; 295,039; 196,146 | 278,144; 290,936; 265,179 |
| Server CPU per append, in µs | 19.0; 19.1; 22.1 | 20.4; 20.0; 21.6 |

The peak rates do not differ by more than the runs do. The median CPU time per write is 7 to 8% higher, within the range of 0.2.0.

`scripts/bench failover --load-percent 50`. The candidate is `26bb5e4e`. Each cell has the worst write latency after a pause and after a kill, in ms.

| Run | 0.2.0 | Candidate |
|---|---|---|
| 1 | 974; 308 | **No result.** The run was ended after 240 s, and its log was not kept |
| 2 | 1,019; 276 | 1,015; 445 |
| 3 | 1,325; **3,858** | 839; 296 |

The other runs took 179 to 220 s, so the first may have been slow or may have hung.

## Release 0.5.0

A comparison of `scripts/bench steps --peak-only` with 0.4.0, over Java and HTTP, gave no figure. Each of its six runs met a timeout of 100 s during the PostgreSQL baseline,
before it had printed a result. So the cost of the request scopes, and the gain from the unconfined compilers, are unmeasured.
