# After a restore, the newest rollout outcomes could be deleted

Found by a model tester, by reading.

## How it showed

It was not reproduced on a cluster. With revisions in another order than the start times, `deleteOldOutcomes` would keep the older outcome.

## Cause

Both sorted by revision, and a restore writes the entries in parallel, with new revisions.

## Fix

They sort by start time, then by revision.

## Cost

The cleanup parses each outcome.

## Test

`ApplicationRepositoryTest#ordersOutcomesByTimeAfterARestoreHasRewrittenTheirRevisions`.
