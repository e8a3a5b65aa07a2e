# The time limits of 0.5.0 on idle cores

These runs are of f00f7af3, on a 32-core AMD EPYC virtual machine that ran nothing else. "Withheld" is the CPU time that its host kept back. No completed run lost or repeated a write. No miss was traced.

## Failover

`scripts/bench failover` offers 70% of the peak. Our timeout of 300 s ended the first run in its audit.

| Seed | Withheld, s | Peak, /s | Worst step before a fault; pause; kill, in ms |
|---|---|---|---|
| 122928338 | 103 | 69,617 | **2,499; at least 3,480;** not recorded |
| 148345501 | 0.4 | 116,242 | 157; 1,160; 607 |
| 706463394 | 40 | 71,806 | 88; 1,056; 400 |

In the miss, the cluster served 44,270 of 48,700 steps/s before any fault, so a backlog preceded the pause.

`failover --mix --releases 1040 --load-percent 50` ran three times side by side, on 10 cores each, with 14 s withheld in all.

| Seed | Peak, /s | Worst step before a fault; pause; kill, in ms |
|---|---|---|
| 826957931 | 12,014 | 101; 975; 304 |
| 205142963 | 12,584 | 148; 886; 565 |
| 786650339 | 14,441 | 266; 1,274; 343 |

Three earlier runs alone, with peaks of 16,700 to 17,800/s, have no verdict: they need up to 545 s, and we allowed 440. None logged over 1,500 ms between the pause and the recovery from the kill.
One logged **3,344 ms** before any fault, perhaps still in the measurement of the peak.

`faults --faults 6 --no-import --kinds ROLLING_UPGRADE --seed 562560702` passed, with a worst step of 95 ms.

## Isolation

Each fault ran once for 300 s, four side by side on 8 cores each. The host withheld 200 s in the first four runs, and 394 s in the others. There was no time for three runs of each.

| Fault | Seed | Worst step; worst timer, in ms | Takeover, s |
|---|---|---|---|
| `LOOPING_LOGIC` | 128249990 | 1,682; **1,579** | 0.8 |
| `LARGE_STATES` | 244087501 | 1,683; **1,451** | **83** |
| `TIMER_BURST` | 556883908 | 272; 250 | **26** |
| `STALLED_CLIENTS` | 127705781 | 95; 103 | 0.6 |
| `HOT_STREAM` | 818253497 | 211; 110 | **66** |
| `EXPENSIVE_LOGIC` | 975986984 | 226; 141 | 7.8 |
| `LARGE_REQUESTS` | 651659660 | 203; 122 | 3.7 |
| `CRASHING_EFFECTS` | 498632279 | 195; 156 | 0.6 |

## The peak of the mix

`steps --mix --only PINLOG --peak-only --seconds 10 --runs 1` alternated five more times. The ratio of the medians is 0.93, after 0.86 in [three earlier pairs](time-budget.md#one-machine-against-040). The cause of the difference is unknown.

| Build | Steps/s |
|---|---|
| 249ee94a | 27,138; 29,456; 27,532; 34,632; 30,912 |
| f00f7af3 | 27,460; 21,289; 29,991; 31,103; 27,484 |
