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
| A history is sequential, and a saturated leader has no time to give | Over 150 s with one slow node | The other replicas race the leader, for a long history and for the scan (now `SharedReplay`) |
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

## Shares, and followers that lead nothing

With those changes, 400 machines took 316 s. The last two partitions had a saturated leader, and an idle follower that led nothing and so got no job. The nodes before them led five to eight partitions, for the same reason.

Four pinned one-core nodes had 8 partitions, 90,000 streams and 410,000 records under 1,200 Zipf steps/s (`fleet local --long-history 300`, audited, with the JVM cache).
A temporary patch gave both builds the paced rounds of a node with ten peers. Without it, the largest cause does not occur on four nodes.

| Cause | Evidence | Change |
|---|---|---|
| The throttle took the wait for a [paced round](rounds.md) for a backlog | Its trace had queue delays of 26 to 60 ms in every window, against a limit of 20 ms. So a node above 85% always gave replay a tenth of the time | The limit is 100 ms on one core |
| Steps wait for a whole page on the only carrier thread, which the throttle then sees as congestion | At half speed, 27 s with the change and 38 s without. One run each, and the second had more noise before the takeover. At full speed it showed no gain | Replay yields to queued steps between streams |
| Both followers repeated a partition's whole remainder, for up to five leaders at once, so they rarely got ahead | On 12 machines, such copies ran for 8 to 12 s, often in pairs | A follower takes a third of the unlisted slots (`ScanRange`). Repeating is the last resort |
| A job was addressed to a partition that the follower was guessed to lead. The map knows few leaders, and a worker's own address is the loopback one, so a leader also asked itself | The code, and the run above | `for_follower` requests go to the node itself. With two partitions on four nodes, a follower that led nothing replayed 35,000 of the 90,000 streams |
| A long history got one page for every 16 batches of the scan | 510,000 records ended 5 to 6 s after every other stream | On one core it keeps the core for each round. It then ended with the others |
| The baseline replayed a whole first page although it has a snapshot | A quarter of the replay's samples. They fell to a ninth with a lower threshold, in another run | It reads its snapshot above 64 records |

| Alternating runs; latency of the whole takeover phase | Before | After |
|---|---|---|
| A busy loop on every core: takeover, s | 46; 48; 49 | 24; 24; 32 |
| Worst step, ms | 299; 354; 602 | 324; 541; 598 |
| p99, ms; 77 to 95 before the takeover | 133; 139; 165 | 182; 183; 281 |
| p50, ms; 34 to 36 before it | 48; 48; 51 | 61; 61; 71 |
| Two busy loops on one core, and a hot stream of 500,000 records: takeover, s; one pair | 19 | 14 |
| Worst step and p99, ms | 496; 141 | 489; 212 |

The third run after the change already had steps of 1.6 s before its takeover, on the shared machine. The later build also has unrelated changes to leadership.
The phase was 38 s long after the change and 56 s before it, so the percentiles include different parts of ordinary load. Only the yield was timed by itself.

**Typical steps do wait longer:** about 78 ms instead of 45 to 65 in the seconds of the replay, for half as long. Replay now gets the CPU time that the throttle's tolerance of 32 ms always allowed it.

### Why it is safe

- The shares are disjoint, and together they are the partition. A slot can be split off only before the scan has listed a stream in it, and the job passes only if each share has a complete scan.
- A follower runs the leader's `ReplayTask`, on a replica that has applied the index at which the job started. Its failures decide nothing.
- A copy's ID includes its leader's process and start time, so a repeated job cannot get the outcome of other slots.
- Slots are split only at feature level 5. A node of 0.4.0 refuses `for_follower`, so it no longer helps, and its own requests still work.
- A baseline's snapshot was already used for every longer history.

### What failed

- **No throttle at all** gave 6.4 s instead of 8.3 s for the median node at full speed, with a p99 of about 130 ms instead of 85 in those seconds. The core is the limit.
- **Alternating one page of a long history with one batch** gave it about 30,000 records a second, since a cold batch takes far longer than a page.
- **The first probe for an idle follower reused the job's ID,** which is the same in every partition. Every follower then looked idle, and a third of each partition waited for it.
- Shares without a minimum size went down to 23 streams, at 130 ms each.

## What stands in the way

- **CPU time.** A node with 22,500 streams spends about 4 s of a fast core: 1.3 s in the two releases and the comparison, 0.5 s around them, 0.6 s in the store's reads, and over 1 s in the worker's compilers.
  No method has over 8% of the replay's samples. A history is sequential, so 500,000 records take 3 s of one core.
- **The start.** The command's JVM and the coordinator's cold checks take 2.5 to 4 s here, and 8 s on 400 machines, before any job begins.
- **A leadership move** keeps only the finished pages at the partition's start. Shares, and the streams behind an unfinished long history, are scanned again.
- The standby's catch-up and the gate run only on the leader. On one whose worker ran a quarter of the time, they once took 80 s. That was not measured again.
- Two equally fast replicas both replay a long history to its end, because neither falls a round behind.
- The throttle still follows the latency of appends, which includes the faster follower's.
