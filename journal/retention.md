# Deleting streams: commands, policies and archives

Nothing could be deleted, so disks filled and a customer could not be erased. This entry covers everything above the history store.

## Telling subscribers

| Option | Outcome |
|---|---|
| A last record in the deleted stream | The first plan. It keeps the ID for ever, twice, which cannot fit 64 bytes and erases too little |
| A table of notices, merged into the log order | A page must be bounded, so each 1,000 notices would end a window, and a catch-up would read a run once per window. Not built |
| A table of notices with its own position in the cursor | Chosen. A deleted stream has no records left, so its notice can precede the watermark |

Notices are trimmed, so a subscriber can miss one. It is refused rather than left with data that should be gone. The trimmed index is per
type, so that one type's expiry does not refuse another's subscriber. The first version lost the notice position whenever the store built
a new cursor, and delivered notices twice; a test with pages of three records found it.

## Where the policy lives

In the metadata group, every worker would poll it, and a worker with an old copy would delete after `retention remove` had returned. The policy is
therefore in each partition's catalog, and an expiry is a compare-and-set on the catalog's configuration index. That also covers a projection that
is deployed between the job's check and its command. The price is that a change can reach only some partitions, which the status shows.

`90m` is refused, because it may mean months. So is a `set` that would silently drop an archive.

## Finding expired workflows

An index by type and close time costs one small write per closed workflow. Following the change feed instead needs no index, but reads
every record once more. Workflows that closed at feature level 1 are indexed by one scan of the heads.

The job keeps its position in memory, because a scan from the start passes every unmerged deletion marker. I first rescanned every 10 minutes.
One of 600 simulated runs, with clock steps, put a close time behind the position and exceeded the model's 150 s. It now rescans every minute.

On 8 virtual cores with three nodes, 1,000 workflows expire in 0.42 s beside 1,000 open ones, and in 0.42 s beside a million.
The first dry run read one history per request, and was slower than the deletion: 18 s against 6.5 s for 100,000. In batches it takes 10.6 s for a million.

## Signals to a deleted receiver

A receiver can apply a signal, close and be deleted before its sender records the outcome. The retry would meet the tombstone, and the sender would
refund a transfer that was made. Keeping each sender's last delivery for ever is right, but not bounded. The worker instead asks each sender whether
that delivery is still pending. Without the check, the simulator fails within 10 seeds. Deliveries that were applied at feature level 1 name no sender, so one
that a sender has still not recorded when its receiver is deleted, after the upgrade, is not covered.

## Backups

A deletion during the copy hides records from before the cut, and a restore would revive the stream as a prefix, with its effects.

| Option | Outcome |
|---|---|
| Append the later deletions to the backup | Breaks the cut: a sender's deletion can hide a signal that its receiver lacks |
| Pause deletions for the whole backup | Hours without erasure for a large one |
| Add increments until one sees no deletion | Chosen. Steady expiry would prevent that for ever, so the last rounds ask the workers to pause. Correctness does not depend on the pause |

## Archives

One object per history, in parts of 1 MiB, makes erasure a deletion by prefix. Packing many histories into one object would save requests, but each erasure would rewrite one.
Objects are named by their hash, so a former leader cannot overwrite another version. The tombstone holds the hash, because a replay runs the archive's JARs.
The S3 client is `aws-lightweight-client-java`: 88 KB, with no dependencies and no chain of credential providers. Instance roles are therefore not supported.

## Keyed projections and splits

A split rebuilds keyed rows from the records, so their totals lose the deleted streams. I first only documented that. A review then showed a total that fell from 20 to 10
after a split, which a growing cluster starts by itself, with no error.

| Option | Outcome |
|---|---|
| Fold each history into residual rows before its deletion | Keeps the totals, but the residual stays in one half, where a later erasure in the other cannot reach it. Not built |
| Keep the rows in the lower half, and start the child empty at the same cursor | Exact only for a projector that never reads, replaces or deletes a row. Not built; it would let such totals split |
| Refuse the split in the state machine, unless the projection allows the loss | Chosen. The price is that such a partition cannot be divided |

That left the opposite order: a deletion on request removed a stream that the rebuild after a split had not read yet. The worker now refuses it until the new rows have the
stream, and its command names the partition's slots, so a split between the check and the command refuses it too. Making every deletion wait for projections would be simpler,
but a failing projector would then block all erasure, and a plain stream whose writer never pauses might never be deleted.

## Archives of a restored cluster

At first a restored cluster used the backup's archives as its own, so `workflow delete` in a trial restore erased the original cluster's only copy.

| Option | Outcome |
|---|---|
| Never erase objects under another cluster's ID | After a real disaster, nobody could erase a customer |
| Any `retention set` takes over all of the type's archives | Pointing a trial at a temporary archive would expose the original one |
| The restore marks each type and URL read-only, until a policy names that URL | Chosen. A deletion lists the read-only archives, and fails only if one has a copy |
