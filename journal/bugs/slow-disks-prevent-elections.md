# Groups whose disks were all slow elected no leader

Found by CI: `SlowDiskTest.equallySlowDisksKeepTheirLeaderships` timed out once. A pause of one node for 3 s then showed it in every run.

**Symptom.** With an fsync of 400 ms on three nodes, the terms of five groups rose from a sum of 5 to 117 in two minutes, and partitions had no leader for up to 12 s.
In the simulator, two survivors never elected one if either needed 1.5 s for an fsync.

**Causes.** An election needs two syncs in a row, and each first waits for the sync in progress. No timeout allowed for that.

1. A candidate left its term after 600 to 900 ms, or 50 to 300 ms after a refusal, while the deciding vote was still being synced. The voter's own timeout ran meanwhile.
2. A leader resumed appending 600 ms after it began a transfer. The target had not yet sent its requests, so it lost with a shorter log.
3. Every node's delay was about 800 ms, which counts as an overload, so the nodes passed partitions to each other. Each such transfer started the first two, and kept its partition away for 1, 4 or 16 minutes.

**Fix.**

1. A candidate without a refusal stays in its term, and repeats its requests. A repeated vote no longer restarts the voter's timeout, or a candidate that receives nothing would block the others. That timeout starts once the vote is durable.
2. The retry after a refusal waits for two more syncs, and a transfer for four, at the duration of the replica's last one and at most 900 ms each. A sync that began over 3.6 s ago does not count, as a model tester pointed out for idle groups. Safety depends on none of these times.
3. The leadership policy subtracts twice the sync latency that a node shares with most of its peers. `pinlog_queue_delay_seconds` still has the whole delay.

After the same two pauses, the terms' sum was 16. The first was balanced again after 6 s. The second took a minute, because a third node had shed a partition, at a load average of 80.

**Cost.** A transfer to a node that fails at that moment blocks its partition for four syncs longer.

**Tests.** `SlowSyncElectionTest`, of whose first 10 cases 7 fail without the fix, and `CommonDiskDelayTest`. `SlowDiskTest` is unchanged.
