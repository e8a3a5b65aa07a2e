# Appends and steps beside PostgreSQL and the baseline

## Problem

The speed goals are ratios, but the figures so far came from single runs on a loaded machine. These runs
alternate on an otherwise idle 32-core AMD EPYC VM with one disk. The servers share 6 cores, and the
generator has the other 26. [throughput-benchmarks.md](throughput-benchmarks.md) has the method.

Each of three rounds ran these commands in order, and took 7 minutes. No audit found a violation.

| Commit | Command |
|---|---|
| `baseline` | `scripts/bench append --streams 200000 --seconds 5` |
| `baseline` | `scripts/bench steps --streams 200000 --seconds 5` |
| 5635849 | `scripts/bench append --runs 1`, which runs Pinlog and then PostgreSQL on 1M streams |
| 5635849 | `scripts/bench steps --runs 1 --only PINLOG` |

The baseline's options save time. Its fewer streams favour it, and its shorter warm-up does not.

## Figures

The SLO rate is the highest with p99 at most 25 ms.

| Writes per second | Median | Worst | Rounds |
|---|---|---|---|
| Appends, peak | **299,421** | 271,678 | 271,678; 329,418; 299,421 |
| Appends, SLO | **65,498** | 59,429 | 59,429; 175,003; 65,498 |
| Steps, peak | **130,332** | 130,165 | 130,165; 130,332; 153,333 |
| Steps, SLO | **52,707** | 48,874 | 52,878; 48,874; 52,707 |
| PostgreSQL's appends, peak | 98,975 | 94,279 | 94,279; 105,054; 98,975 |
| PostgreSQL's appends, SLO | 11,784 | 6,185 | 11,784; 13,131; 6,185 |
| The baseline's appends, peak | 66,469 | 56,577 | 56,577; 71,611; 66,469 |
| The baseline's appends, SLO | 27,002 | 12,376 | 12,376; 29,091; 27,002 |
| The baseline's steps, peak | 37,573 | 32,185 | 32,185; 37,573; 43,343 |
| The baseline's steps, SLO | 8,126 | 6,034 | 6,034; 9,393; 8,126 |

| At the peak: median (worst) | Appends | Steps | PostgreSQL |
|---|---|---|---|
| Server CPU per write, µs | 18.2 (20.5) | 44.9 (45.1) | 42.4 (52.6) |
| Disk bytes per write | 3,712 (3,717) | 4,467 (4,494) | 5,870 (6,434) |
| p99, ms | 130 (130) | 295 (317) | 723 (842) |
| Backlog, s | 0.25 (0.51) | 0 (0.25) | 0.25 (1.02) |
| Backlog CPU per write, µs | 0.05 (0.14) | 0 (0.07) | 0.09 (0.76) |

## Ratios

PostgreSQL was much slower here than in earlier measurements, which gave 160,000 appends/s and an SLO
rate of 70,000. **Judge the goals by those earlier figures.**

| Medians | To the baseline | To PostgreSQL here | To its earlier figures | Goal |
|---|---|---|---|---|
| Appends, peak | 4.5 | 3.0 | 1.9 | 2 |
| Appends, SLO | 2.4 | 5.6 | 0.9 | 3: missed |
| Steps, peak | 3.5 | 1.3 | 0.8 | |
| Steps, SLO | 6.5 | 4.5 | 0.8 | 2: missed |

## What is unreliable

- **PostgreSQL's SLO rate is probably an artifact.** At that rate it wrote 103 to 243 kB to the disk per
  append, which looks like the write-back of whole folios that precreating its WAL segments was meant to
  prevent. Its search also follows the peak trial, and each run had two checkpoints. Neither cause is confirmed.
- **Its peak may depend on the trial's length.** Trials of 6 s had a median of 154,076, and these had 15 s.
- **The bisection never recovers from one bad trial.** In the third round, Pinlog's p99 at its reported SLO
  rate was 5.3 ms, and the second round had 11.8 ms at 175,003/s. So occasional stalls, and not the CPU,
  probably set the median. Their cause is unknown.
- **The host matters by a factor of two.** On a VM whose host had just been oversubscribed, commit 903b38e
  gave 145,776 appends/s at 39 µs, and an SLO rate of 45,555.

With the generator on 6 cores instead of 26, one pair of runs gave 309,868 appends/s against 278,779, which
is within the spread above.

## PostgreSQL in short runs

Six runs on another such VM confirm that the default run understates PostgreSQL:

```
scripts/bench append --only POSTGRES --runs 1 --warm-up-seconds 3 --seconds 5 --rate 70000,50000,30000
```

| Load | Each run |
|---|---|
| The warm-up's closed loop, thousand appends/s | 130, 187, 158, 174, 174, 125 |
| p99 at 70,000/s, ms | 20, 91, 50, 45, 77, 118 |
| p99 at 50,000/s, ms | 49, 7, 6, 5, 7, 68 |
| p99 at 30,000/s, ms | 7, 7, 4, 5, 3, 40 |

So a new server has a peak of about 166,000 and an SLO rate between 50,000 and 70,000, at 4 to 6 kB per
append. Against those, the peak of appends is 1.8 times PostgreSQL's, their SLO rate 0.9 to 1.3 times,
and that of steps 0.8 to 1.1 times. None of the three goals is shown to be met.
