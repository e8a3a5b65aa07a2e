# A single node was reported as under-replicated

Found by a model tester of resets and task repairs.

## How it showed

The status of every development cluster said that its groups lack replicas until more nodes join, which none can.

## Cause

The count compared each group with the replication factor of 3.

## Fix

A cluster that cannot grow lacks none.

## Cost

None.

## Test

`ClusterMembershipTest.nodeThatJoinsASingleNodeReportsTheRefusal`, which failed before the fix.
