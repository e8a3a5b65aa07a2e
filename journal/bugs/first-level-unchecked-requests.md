# New code did at level 1 what 0.1.0 cannot handle

Found by a model tester of the operator's tools.

## How it showed

After a deploy that called `Context.logInfo`, a node that returned to 0.1.0 never became ready. A rollback failed when its coordinator moved to such a node. `GET /v1/workflows?failing` listed healthy workflows.

## Cause

Only single CLI commands checked the level.

## Fix

At level 1 the coordinator refuses a release that uses SDK members or data types of 0.2.0, and the rollback of a finalized takeover while a running node has 0.1.0. The filter's check is in `StreamLister`, which Java, HTTP and gRPC share.

## Cost

Such a release needs `finalize-upgrade`. A stopped node of 0.1.0 does not block a rollback, so it can still fail one by returning in the middle.

## Test

`DataClassCheckTest#firstLevelRefusesNewerSdkMembersAndDataTypes`, `FirstLevelRollbacksTest`, `StoredDataTest#opensDataDirectoriesAndContinuesTheirWork`.
