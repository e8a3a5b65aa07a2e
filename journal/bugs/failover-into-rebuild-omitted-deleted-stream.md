# A failover into a rebuild omitted a deleted stream without an error

Found by a model tester of projections and their consumers.

## How it showed

A standby stopped replicating during a rebuild. A stream was then applied and deleted, and the standby promoted. The table had 40,003 of 40,004 rows, with no lag and no error.

## Cause

Only the live build was checked for lost commits, and the restored pending build replaced it.

## Fix

A pending build that meets a deletion below the reported watermark gets `has_lost_deleted_streams`, if the live build is also below it or already incomplete. It still switches, and then reports incomplete rows. `omits_deleted_streams` would have refused the switch, in favor of rows that lack the same stream.

## Cost

Up to two reads for each pending page with a deletion (not measured).

## Test

`ProjectionExactnessTest.pendingBuildThatLostCommitsReportsADeletedStream`
