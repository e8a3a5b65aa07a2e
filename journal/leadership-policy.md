# One leadership policy

Seven classes, one of them in `raft`, decided when leadership moves, mostly by timers. Each leader paced its own returns, so two leaders
could return partitions to one node at once. Nothing moved load off a slow node. [The policy](../docs/internals/leadership.md) replaces them.

- **The target requests.** That makes "one at a time" hold across leaders without any coordination.
- **The leader names its successors** in its heartbeat, from measured load. Before, every node planned every partition of the cluster after each map change.
- **The store acquires.** In most traces, a partition was acquired within 0.1 s of its election at 70% load. It was not timed alone.

## At 70% of peak, three nodes still miss the limit

Unless stated otherwise: `scripts/bench failover` with one pause and a shorter peak, not audited, on 8-core AMD EPYC virtual machines whose peak
ranged from 45,000 to 105,000 steps/s. Variants ran side by side and in turn on the same machines. Only large differences mean anything.

Two survivors served about 90% of the offered load, so latency rose for all streams alike until the third node had caught up and led again.
Each move then added about 1 s for its partition. Flushes took up to a quarter of a node, mostly in the kernel, because these machines back memory lazily.

| Finding | Change | Effect |
|---|---|---|
| The oldest retries were sent at 0.8 s, and answered at 2.0 s, although no batch took over 0.6 s. They waited behind newer requests of their own streams | Those inherit the retry's priority | With the next row: 1.7, 1.9 and 2.1 s in the failover's second second, then 1.6, 1.6, 1.7 and 2.0 s |
| Every stream was cached, so rehydration had never run. A second or third pause cost 1.0 to 1.6 s until its end, and the first 2.0 to 2.4 s | Evict a sample of streams, as release 0.1.0 did. It had been deleted as useless | In that second: 2.1, 2.3, 2.4 and 2.6 s without; 1.6, 1.6, 1.7 and 2.0 s with. Its cost at the peak is within the noise |
| A deposed worker sent about 2,000 stale appends and loads to its successor | At most 64 at a time | Not timed alone |
| A client kept a moved partition's backlog queued for the old leader | It reroutes unsent calls | Not timed alone |
| Survivors shed partitions to each other as soon as one had drained. Each time the worst latency rose by about 1 s | A target must have been ready for 5 s | Not timed alone. It still happens |
| The queue delay stayed below 500 ms while clients waited for seconds, because the backlog waits for credit | The delay includes the age that clients report | |

| Not adopted | Result |
|---|---|
| Return a partition 1 s after a pause has ended | 2.5 to 4.7 s. The node is still catching up |
| Always wait 5 s | 2.5 to 8.2 s. The survivors fall further behind. The policy waits unless their delay passes 1.5 s |
| Defer flushes and merges during the backlog | 3.2 to 5.0 s, against 2.9 to 4.0 s without. The work returns within seconds |
| The same, and no snapshots for 6 s | 3.6 to 5.2 s |
| `-XX:PerMethodTrapLimit=0` or `1` | 2.5 to 3.4 s |
| 2 MiB appends, and a lookup beside every load | 2.9 and 8.2 s. The guess that one hot stream sets the worst latency was wrong |
| A [warm-up](warm-up.md) of the new cluster, besides the sampled evictions | 3.3 to 4.3 s, against 3.0 to 5.4 s |

[Performance](../docs/performance.md#failover) has the audited results. Not tried: states on a standby worker before a move, and a slower catch-up.

## What stays

- A silent worker that uses CPU time gets 1.5 s instead of 0.7 s. That now holds at any age: on 24 saturated one-core nodes, nine running workers were declared unavailable in a minute.
- Timers, effects and jobs still yield for 5 s after a failover. Removing that was not measured.
