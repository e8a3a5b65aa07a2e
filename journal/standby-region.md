# A standby region

## Problem

After the loss of a region, a restore took hours and lost everything since the last backup. The goal was a lag of 5 s under load, and serving within 30 s of a promotion.
Repeating `backup create` does not do: each run flushes every replica and lists every piece, and a partition would gain 86,000 layers a day.

## Shipping

The first three options were rejected on paper.

| Option | Verdict |
|---|---|
| Ship the log | The standby would run the primary's state machine at the primary's level, could apply only up to a cut anyway, and could not have more partitions |
| Layers between two held commits, without markers | No flush, but a new reader of memtables, and a second path for each change of a leader |
| Manifests that name only what changed | Smaller, but a second format, which `verify` and `restore` could not read |
| **An ordinary [layered backup](backup-layers.md) each second, with a marker every 4 s** | Chosen. `LayerWriter` runs in a loop and lists nothing. Between markers each cut repeats the tail, so a byte is uploaded about four times. An idle partition uploads nothing |

The shipper merges small layers itself, in tiers of 32 KiB, 256 KiB and 2 MiB, so a chain has about 30 layers of a kind plus one for each 2 MiB (`LayerCompactionTest`).
Having a leader upload the merged range again would be wrong for the state: the leader drops the deletion of a key that was created within the range, and a follower in the middle of that range would keep the key.

## Following

The first design had the metadata leader direct a restore's staging. Instead, each node polls the location for its own replicas, and `cluster status` carries their progress. There is no director that could fail or compete with a promotion.
A replica loads only the chain. The tail follows at the promotion, so nothing is ever undone. A layer and the position after it are one write of the store's manifest.

A standby's partitions are "restoring", which keeps clients out, and are not assigned to workers. The metadata group needed a guard of its own: a deploy to the standby would have written keys that the promotion then skips.
The same guard refuses the late writes of a second `promote`.

## The fence

The first design made the fence the next cut's number. That breaks once old cuts are deleted: a promotion that pauses can create a number that was used and deleted.
Now the fence is an object of its own. A promotion creates it and then lists the cuts; the shipper and the followers list or publish, and then look for it. So no deletion and no follower passes the promoted cut, whatever the timing.

That left the primary free to add cuts after the fence, and gave a planned switch for nothing: the shipper fences the partitions, and its next cut has every acknowledged write.
The leaders look for the fence too, because a region that returns may do so without its shipper.

No design bounds what a cut-off primary acknowledges, if no write waits for the other region and a promotion does not wait for the primary.
Take two runs in which the primary receives nothing from the location or the standby after time T. In the first, the link or the store is down. In the second, the standby is promoted as well.
The primary's inputs are equal, so it acts alike in both. If it stops in the second, it stops in the first, where its own region is healthy and nothing has replaced it. The standby likewise cannot tell that primary from a destroyed one, which it must replace.

| Attempt, on paper | Result |
|---|---|
| A lease that leaders renew by reading the location, and that the promotion waits out | Bounds the lost writes by the lease, but does not prevent them. An outage of the standby's region then stops the only serving cluster, and a paused leader needs bounded clock drift |
| A lease with a witness in a third region | Survives the loss of one region, but needs that region, and still stops a primary that is cut off from both |
| Clients that have seen the promoted cluster carry its fence to the old one | Fences nothing for the clients that are cut off with the primary, which are those that lose writes |

Holding each effect until its cut is shipped would prevent every new key, but would add the lag to each effect. It is not built.

## Measurements

[Performance](../docs/performance.md#standby-region) has the six audited runs (seeds 24976, 28053 and 12247). The median lag of 0.85 s is mostly waiting: half of the cut interval, and half of the followers' poll.
After a region's loss, 167, 181 and 420 effects without a business key, all decided after the cut, ran again under a new key. None with a business key did.
A partition's directory had about 125 files in each run, most of them within their 30 s of retention.

With both clusters on 3 contended cores, the lag was 3.7 s (highest 9.5 s) at 200 signals/s, and 7.9 s (12.1 s) at 500, where the primary's own p99 was 1.3 s before shipping. Those runs were not profiled.
Two runs with `--faults` on those cores had no violation: seed 2 with `--outage NONE` served after 18 s, and seed 3 with `REGION` after 27 s. The first run reported 7,762 violations, because the audit did not expect the senders' `SignalDelivered` records and so stopped waiting early.

## An independent test

A model tester used separate processes and a shared directory. Three promotions in a row between clusters of one node (two `complete`, one after the shipper was killed) ran 8,878 signals, with signals between workflows, timers, children, rejections and 681 deletions.
Between them came killed nodes and shippers, a paused standby, a second shipper, purges, takeovers, rollbacks, and killed and concurrent `promote` commands. A fourth, between clusters of three nodes, followed two splits.
Histories, repeated requests, sums, a projection, a search's count, the change feed and a replay were exact in each.
After a lossy promotion, the old primary's later leases, receipt, cursor and epoch were refused. A schedule started each time once, and a purge of the promoted cluster removed the deleted streams that it had loaded.

The finds share a cause: only the partitions were followed and fenced, not the metadata group.

- A standby [accepted revoked tokens](bugs/standby-accepts-revoked-token.md), and a fenced primary acknowledged a revocation. Both are fixed.
- A `rollback` on a fenced primary gave a waiting deploy a final refusal, and the promoted cluster completed that request ID (2 of 2 runs; before the `rollback`, the caller had no answer for 70 s).
  To reproduce it, stop the shipper, start `promote --wait 90`, deploy to the fenced primary, start the shipper, and roll back on the primary.
- A fenced primary acknowledged `token create`. [A fence in the metadata group](bugs/metadata-group-is-not-fenced.md), before the final cut, closes both.

## Not done

- The primary's p99 rose from about 13 to 21 ms. The standby shared its cores, so the shares of flushes, uploads and following are unknown.
- Each cut reads all metadata twice, and writes each active partition's index with its catalog. That grows with the releases, and by about 25 KB for each GB of a partition.
- Each node of a standby lists `cuts/` four times a second, which S3 bills. The shipper makes about five requests for each partition and cut, and it deletes in its own loop.
- After a split, the standby loads both halves from the start, instead of linking the parent's runs.
- A full copy of a large state stops the cuts until it ends. So only states of up to 32 MiB are copied again to drop their outdated changes.
- Nothing tells the primary's leaders to stop watching a location.
- No run has had a network partition between the primary and the store, or a real S3.
