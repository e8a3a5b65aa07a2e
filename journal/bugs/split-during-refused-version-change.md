# A split during a refused change of version discarded the live rows

Found by a model tester of clients and connectors.

## How it showed

One partition had deleted a stream, so version 2 waited there. Another split, and every row read failed from then on.

## Cause

Both halves computed only the deployed version, and then discarded the rows from before the split.

## Fix

Each half starts a live build of the earlier version and a pending build of the deployed one. The old half reads that version from its checkpoint. The new half has none, and asks the first partition, which switches before all others.

## Cost

Both halves compute two builds. If the projection has ever changed, a new half starts only once the first partition has answered.

## Rejected, or still open

The state machine that cancels a split cannot see another partition's deletions. Keeping the inherited rows would freeze them. A change of `type` is not covered: deletions of the earlier type do not cancel a split, so a new build of that type could omit streams.

## Test

`DeletionSplitTest.bothHalvesKeepTheLiveVersionWhileAnotherPartitionRefusesTheNewOne`
