# A purge by a client of 0.2.0 skipped the preparation

Found by a model tester of erasure.

## How it showed

At level 3, `cluster purge` of 0.2.0 succeeded while `release history` still quoted a deleted workflow.

## Cause

Only the client prepares the groups, and `ClusterPurge` accepted a request that was not prepared.

## Fix

At level 3 a node refuses a purge that was not prepared, before anything changes. A preparation by the node would not be enough, because the old client does not wait for stale rows either.

## Cost

Programs that purge with the Java client or command of 0.2.0 need an upgrade; HTTP and gRPC callers do not. A purge that spans `finalize-upgrade` must be repeated.

## Test

`PurgeTest.erasesDeletedPayloadsFromEveryFile`, which failed before the fix.
