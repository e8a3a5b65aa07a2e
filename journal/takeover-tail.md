# The long tail of a takeover

## Problem

On 400 one-core machines, half of the nodes had prepared their partitions after 27 s and 90% after 46 s, but the takeover took 157 s. The last node was three times slower than
the others, and needed 149 s for 450,000 records. An earlier run took 264 s, and steps waited up to 18.7 s.

The hardware's limit for that run's 75M records is 2 to 4 s.

## Reproduction

Three pinned one-core nodes had 67,500 streams with 540,000 records under 900 Zipf steps/s, and one stream of 1M records that grew by 600 a second. The JVMs were 40 s old, on a shared machine.
Two busy loops on its core made a node three times slower. A one-off driver restored the same data for each run, and did not audit.

| Cause | Evidence | Change |
|---|---|---|
| The standby and the preparation each replayed a hot history from its start, and a retry or a new leader began again | Every stream was counted after 18 s, and the takeover ended after 48 s | `SnapshotAdvancer` replays it once, with a snapshot each second. The eight longest start first |
| A history is sequential, and a saturated leader has no time to give | Over 150 s with one slow node | The other replicas race the leader, for a long history and for the scan (`RedundantReplay`) |
| The throttle opened fully after any 50 ms in which no append had ended, which is how a stalled node looks | The code, and a unit test. It is the probable cause of the 18.7 s, which did not reproduce | One core keeps its interval |
| Any page on one core exceeds a tolerance of 4 ms | 39% of the fleet's time was idle | 32 ms on one core |
| Slow followers throttled an idle leader | On 96 nodes, the last ones led 5 to 8 partitions and were 59 to 78% busy | One core at up to 85% gives replay half of the time |

## Results

| Alternating runs | Before | After |
|---|---|---|
| Equal nodes: takeover, s | 49.5; 38.2; 37.0 | 19.0; 24.0; 22.8 |
| Worst step, ms | 443; 286; 375 | 186; 187; 178 |
| The hot stream's leader is slow: takeover, s | Stopped after 150, three times | 41.4; 46.2; 48.4 |
| Worst step, ms; 560 to 650 before the takeover | 1,374; 1,047; 1,598 | 1,144; 1,009; 1,312 |

The first pair's later build also has other changes to rounds and thread priorities. The second pair's lacks the rule for idle time, and a simulator shared the driver's core in two of its runs.
In single runs with equal nodes, the first change alone gave 30.8 s instead of 47.8, and the replicas' scans with the throttle's first two changes 21.1 s. The rest was not timed alone.

If every replica is saturated, nothing helps: at half speed the takeover took 105 s with about 90% of the available CPU time in use, and at a third it was stopped after 150 s. At half speed, the worst step was
280 ms before, 419 ms in the takeover, 117 ms under the shadow, 333 ms in a finalization of 22 s and 302 ms in the rollback after it.

## What failed

- **The full-size `bench deploy` failed twice:** 354 s, steps of 54 s and a full disk, against 29 s on 0.3.0. The host withheld 1,195 s of CPU time, and the build also paced its flushes for the first time.
  We suspect the one-core rules, which at first applied to every node: three throttled calls for each batch instead of one give 310 s at a tenth of the time. An audit on three saturated cores also had a job of 25 records that took 86 s.
  Those rules now apply to one core only. **That is unverified:** one node with 300,000 streams on four cores needed 20 s with them and 18 s without the two calls, and was never overloaded.
  The full-size run then passed once on a quiet host: 26 s, and a worst step of 151 ms. The host and the throttle both changed, so the cause stays open.
  The failed run's 7.4M violations were probably refusals: `bench steps` on a disk of 3 GB had 1.65M, all `DISK_FULL`, and its audit found all 830,389 acknowledged writes.
- A thirtieth of the time without a limit on the pause stopped a takeover on an overloaded core, where a page's duration is mostly waiting.
- A leader at first ignored a replica's failures, which delayed a refusal by minutes. It now replays that stream at once.
- A replay thread at a low priority would get exactly the idle time. It was not built: a carrier thread that it happens to start would inherit the priority, and cannot raise it.

## What stands in the way

- A node that leads nothing gets no jobs, so it cannot help. After slow machines have handed their partitions over, their neighbor replays them all.
- The standby's catch-up and the gate run only on the leader. On one whose worker ran a quarter of the time, they took 80 s.
- In JVMs of this age the compilers take a fifth of the core, and a record costs about twice its warm time.
