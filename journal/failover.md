# Failover under load

Writes may stall for at most 2 s. With elections of 600-900 ms, the demo still reached 2.2 s on 8
cores, and four faults at 11,000 steps/s gave 14 and 23 s.

All figures are single runs on AMD EPYC virtual machines, with three nodes and the load generator on
one machine. The machines' speeds differed by up to a factor of 2, also from run to run, so only
large differences mean anything. The builds were intermediate ones around `b6fb95e`. Fault runs use
8 cores and `scripts/bench faults --nodes 3 --streams 100000 --no-deploys --rate R --kinds K`.
`scripts/bench steps --streams 100000 --seconds 45 --server-cores 8` peaked at 39,263 steps/s.

## The largest cause was the JIT compiler

The first guess was slow elections. But a minute after the start, compilation still took about 40%
of the nodes' CPU time. A failover runs branches that C2 has pruned, which should discard the large
methods that contain them. That mechanism is inferred from the table; deoptimizations were not counted.

| JVM options | One pause at 11,000/s | Peak steps/s |
|---|---|---|
| Default | 3,422 ms | 42,686 |
| Less inlining | 2,192 ms | |
| No uncommon traps | | 28,431 |
| Both (chosen) | 1,492 ms | 39,263 |

## Other causes

| Problem | Change | Effect |
|---|---|---|
| A crash waited for the election timeout | A closed connection starts the election | Leaders 0.3-0.7 s after the kill began, from 0.8-0.9 s |
| Random timeouts split votes | Voters campaign in turn | Leaders mostly 0.65-0.8 s after a pause, from 0.7-1.05 s |
| An isolated owner kept its clients' signals until the network healed (4.8 s) | The node fails them when it loses the partition | `IsolatedOwnerTest` |
| A cold worker with a backlog missed heartbeats, so leadership moved between cold workers | Requests leave the I/O thread; refusals are delayed | Not measured alone |
| A restarted node got all its partitions at once, and its warm-up was limited to 2 s | One group at a time; a longer warm-up | Not measured alone |
| Rehydration waited up to 570 ms for a permit | Permits follow the heap, not the cores | Not measured alone |
| Probing moved the client's oldest calls to the end of the queue | Oldest first | None measurable |

## Result: the target at 70% of peak is missed

| Steps/s | Faults | Worst latency |
|---|---|---|
| 11,000 | Two kills and two pauses in a row | 2.3 s (before: 14 and 23 s) |
| 16,000 | Kill | 1.2 s |
| 16,000 | Pause | 1.5 and 2.6 s |
| 27,000 | Kill | 2.0 and 3.4 s; 4.0 s while the node restarted on the same cores |
| 27,000 | Pause | 2.4 to 3.7 s in seven runs |
| 27,000 | Pause, while a restarted node has no worker yet | 5.7 s |

At 27,000/s the new leader is ready after 0.7 s. The CPU is then saturated, and each round trip from
the worker to its store takes 100-600 ms. A stream whose signal committed just before the fault needs
four: load, refused append, lookup, append. Marking retries, so that the lookup runs beside the load,
would save two. That is not built.

Without faults at 27,000/s, no leader changed in 10 minutes. Only the first 6 had the full load,
because the disk then filled up and writes were refused.

## The demo

| Options | 8 cores | 2 cores |
|---|---|---|
| Default JVM | 71 s, 2,183 ms | Stopped after 6 minutes |
| C1 only | | 179 s, 2,097 ms |
| C1 and the serial collector | 47 s, 1,157 ms | 93 and 106 s; 1,503 and 1,710 ms |
| With the changes above, a 100 ms client linger on 2 cores, a slower copy, and a minimum rate for replay jobs | 41-49 s; 919-1,226 ms | 3 of 8 runs passed (88-96 s; 1,252-1,559 ms); the others took 108-309 s and 2.1-6.5 s |

On 2 cores the profile is flat. Starting the JVMs alone takes 11-27 s. Without a minimum rate, the
background limiter appears to fall to one task on a saturated machine: takeovers took up to 4 minutes.

## What did not help

- Limiting each partition to 192 or 512 active streams, so that a backlog waits once: 2.8 and 3.1 s,
  against 2.4 s without.
- In the demo: `SCHED_BATCH`, huge pages, and copy chunks of 2,000 rows.
