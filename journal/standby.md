# Standby execution for takeovers

## Problem

A stream kept growing after its preparation. Warming replayed that gap just before the handoff, but only for streams that were cached
at that moment, and nothing measured the result ([takeover.md](takeover.md)).

## Design

| Option | Result |
|---|---|
| Only a gate on the largest replay | Not built. With Zipf traffic at 120,000 steps/s and a preparation of 180 s, the streams that are under 256 records behind would together replay about 2M records/s after the handoff. That is arithmetic, not a measurement. |
| A follower that reads the committed log | Not built. On the leader it would read and parse records that the step still has in memory. |
| **Each step advances a cached standby state** | Chosen. A stream without one is queued when its serving release takes a snapshot, so the queue does not depend on the cache, and a stream that gets one signal costs nothing. |

The gate reads stored heads and snapshots, which also covers a change of leader. Catching up stores its snapshot before it touches the stream's queue, so looping logic cannot block a deploy.
The two adaptive concurrency limiters became semaphores, and the throttle also reads the store's queue delay. Neither change was timed by itself.

There is no standby for a leadership move or a failover, and its gain is unmeasured. A new leader reads the same release's snapshots, so its tails are short.
`ReleasePreloader` therefore stays: it alone loads a release's code on a follower.

## What it costs

One node on 8 cores, 666,000 streams, 30,000 steps/s. With preparations this short, the standby was worse than warming in both pairs.
It stays because it bounds the replay, not for speed. Warming was not run with a slow preparation.

| Worst ms (p99) | Machine 1 | Machine 2 |
|---|---|---|
| Warming | 41 (17) | 130 (45) |
| Standby | 67 (27) | 272 (109) |

In all four runs the worst step came in the first seconds of the preparation, not at the handoff. The guess was that steps executed the release before it was compiled.
Starting the standby 4 s late gained nothing, and was dropped. Six pairs with 300,000 streams gave 89, 56, 119, 277, 114 and 115 ms without the delay, and 86, 94, 144, 113, 215 and 62 ms with it.

## Cold loads had a slow mode

Two full-size runs on one 32-core machine reached 2,324 and 2,353 ms, the first with a quarter of the CPU idle. In the second, which was not audited, the backlog began before the takeover:
steps spent about 380 ms in two workers, 7 ms in their commit and none in the queue, and collections took at most 10% of the time.

Once its 384 load permits were in use, a worker moved each further cold step to a thread of its own, with a read barrier. That holds a permit longer, which sustains the backlog.
Loads now wait in `RequestLimiter`, and stay speculative. On one node with a 256 MiB worker, and so 128 permits, three alternating pairs gave 5,853, 1,770 and 960 ms before, and 901, 604 and 227 ms after.
The later build also has the throttle's queue delay and unrelated changes. Two full-size runs of the final build, whose generator also allocates its heap first, gave 421 and 205 ms.
Both maxima came in the first seconds of the preparation, for a reason that is not isolated.

## Runs that measured something else

- On six 8-core nodes, two runs reached 6.4 and 5.8 s, and were above 5 s before the takeover. With the generator's whole heap allocated first, the same baselines were 59 and 64 ms.
- Three 8-core nodes cannot serve 120,000 steps/s: they reached 105,000/s before the takeover, 72,000/s during it and 62,000/s under the shadow, so the backlog grew to 62 s.
  At 60,000/s with a preparation of 180 s, the worst step took 226 ms before the change to cold loads, and 519 ms after it.

## Open

On 24 one-core nodes at about 80% CPU, a build without the standby had not prepared six histories of 1M records after 90 s, and steps took up to 3.6 s. That was not repeated.
The estimate of the remaining time counts streams, not records, so it showed 1 s throughout.
