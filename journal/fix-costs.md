# What the fixes of 0.3.0 cost

Release 0.2.0 and a candidate ran in turn, three times each, on an otherwise idle 32-core AMD EPYC virtual machine.
The candidates precede the last fixes, so these are not figures of the final commit.

## Throughput

`scripts/bench steps` and `append`, with `--only PINLOG --runs 1 --peak-only --seconds 12`. The candidate is `0824a048`. No run had a violation.

| Figure | 0.2.0 | Candidate |
|---|---|---|
| Steps per second | 132,029; 144,865; 145,455 | 143,613; 140,761; 145,710 |
| Server CPU per step, in µs | 44.4; 35.8; 35.2 | 38.6; 37.4; 38.7 |
| Appends per second | 233,544; 295,039; 196,146 | 278,144; 290,936; 265,179 |
| Server CPU per append, in µs | 19.0; 19.1; 22.1 | 20.4; 20.0; 21.6 |

The peak rates do not differ by more than the runs do. The median CPU time per write is 7 to 8% higher, within the range of 0.2.0.

## Failover

`scripts/bench failover --load-percent 50`. The candidate is `26bb5e4e`. Each cell has the worst write latency after a pause and after a kill, in ms.

| Run | 0.2.0 | Candidate |
|---|---|---|
| 1 | 974; 308 | **No result.** The run was ended after 240 s, and its log was not kept |
| 2 | 1,019; 276 | 1,015; 445 |
| 3 | 1,325; **3,858** | 839; 296 |

The other runs took 179 to 220 s, so the first may have been slow or may have hung.
