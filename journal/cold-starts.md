# Cold starts on a saturated machine

With the default JVM options and five nodes on 8 cores, writes waited 7-10 s after a power failure had ended, and 2-3 s after a
single restart. **They still wait up to 10 s after a power failure.** [Failover under load](failover.md#after-a-power-failure) has the
earlier work, and [the runs](fault-runs.md#runs-after-the-rewrite-of-the-store-and-the-worker) have the seeds. Figures are single runs
on AMD EPYC virtual machines, and other changes landed between them.

The wait that was attributed to `MOVE_REPLICAS` was the rest of a power failure's backlog. In a run of only moves and splits, the long
waits came from groups that returned to a restarted node. Neither moves nor splits caused one.

A restarted worker got 0.1-0.25 cores while its first requests waited, and its compilers used half of that. The guess was class loading
and linking outside the ahead-of-time cache, but those took under a tenth. The stores' profile was flat.

| Problem | Change | Effect |
|---|---|---|
| A batch with a task, retries and rejections took up to seven round trips to the store, about 4 s | Steps run first. Repeated request IDs share a response. After a retry, the next batch starts with one lookup, which also serves its rejections | One lookup and one append (`FailoverBacklogTest`). Not timed alone |
| The first worker to attach got 9 of 16 partitions | A node that has just started and has a backlog is no successor | With the next row: 17 or 18 elections for 17 groups in each of 16 power failures, from 17-34 |
| Starved workers missed heartbeats, so their calls failed and leadership moved on to other cold workers | `ColdWorkerProbe` | No worker was declared unavailable in those 16; before, 7 times in 24 |
| Three groups returned to a restarted node within 50 ms. Saturation had batched the commands below the rate at which returns are paced | Pacing starts at 5 commands/s, from 30 | Not timed alone |

After the last of several power failures in a row, the longest wait went from 10.1 to 6.2 s. The first run had 12 of them and the second had 8.

## What it costs

A worker that dies during such a backlog keeps its partitions until a peer has caught up. In audit 1725811189, three of them moved after 1 s,
one after 4 s, and the others waited 4.5 s for the new worker. A node whose worker has exited should probably accept a backlogged successor. This is open.

## Not adopted

A delay of 3 s instead of 1 s before a leader without a worker yields would also spread the groups. But a worker that never starts
would then stop its partitions for over 2 s beside an idle one.

Thread priorities were set from outside, in turn for each power failure. The figures are seconds from the fault until `healthy`.

| Priorities | `bench faults` | `audit` |
|---|---|---|
| Default | 14.6, 19.5, 12.4 | 28.2, 13.5, 21.0 |
| C2 at nice 15 | 13.4, 13.2, 12.7 | 10.2, 17.8, 22.0 |
| The same, with workers and C1 at nice -5 | 12.5, 10.4, 10.6 | 12.2, 13.1, 14.5 |
| C2 at nice 15, and short time slices for all other threads | 13.1, 12.3, 13.7 | 11.9, 16.1, 15.1 |

The third row helps, but needs privileges or a lower priority for the store. Its cost at peak load was not measured.

Not tried: flushing memtables by age. Log replay appears to take 9-15 s of such an outage, and the backlog grows with it.
