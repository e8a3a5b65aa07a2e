# A standby region

This is a design on top of [layers](backup-layers.md). None of it is built or measured. The goal is a lag of 5 s under load, and serving within 30 s of a promotion.

## Why repeating `backup create` is not enough

Each run flushes every replica, lists and rewrites every index, and reads every catalog. At one run in two seconds, a partition would also gain 86,000 layers a day.

## Shipping: `backup create --continuous URL`

| Part | Design |
|---|---|
| Unit | A **step layer**: the records and state changes between two held commits. The leader keeps the last cut's view open. A memtable only appends, so the changes are the versions between two offsets, plus the runs that were flushed since |
| Lost view | After a change of the leader, the step layer starts at the last marker, as a tail does. Its records start at the last cut |
| Cut | `CutChoice` once a second. Deletions must become events of the cut, like signals, instead of repeating it |
| Manifest | `cuts/N` names only the new pieces, and the catalogs and metadata that changed. It is created with `If-None-Match`, as manifests are |
| Compaction | An ordinary backup every ten minutes replaces the step layers before it |

Shipping the log was the first idea. The standby would then run the primary's state machine at the primary's level, could apply only up to a cut anyway, and could not have more partitions.

## Following: `cluster init --standby-of URL`

The metadata group stores the URL, and its leader directs the staging as `backup restore` does. The cluster stays empty, so it runs no timer and no effect, and `begin` marks it as restoring to keep clients out.
Three things change in `StagedStore`: its descriptor names the last cut that it has loaded, so that a restart continues; it stays open, so that merges run; and a full state layer replaces the state runs.
A replica loads a cut only once its manifest exists, so any cut that one has loaded is available to all. A split of the primary needs a split of the standby first, because log indexes cannot merge.

## Promotion: `cluster promote`

1. Create `cuts/N+1` as a fence. If the primary's next cut wins that race, load it and try again. Afterwards the primary can add no cut.
2. Stage cut `N` on a majority of each partition, then adopt and activate as a restore does. That is one log entry each, whatever the size.
3. Report the time and the log indexes of cut `N`: everything later is lost.

The shipper finds the fence at its next cut, and commits a flag to every partition that refuses writes and stops tasks.

**What a cut-off primary still acknowledges.** One that cannot reach the store, or whose shipper has died, never sees the fence. It acknowledges writes and runs effects until an operator stops it.
A lease would bound that: partitions refuse writes a fixed time after their last cut, and the promotion waits that long. It makes the store's availability the primary's, so it should be a choice.
Effects that the primary decided after cut `N` repeat under a new key unless they have a [business key](backup.md#business-keys).
