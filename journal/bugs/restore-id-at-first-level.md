# A JDBC projection refused its own tables after an upgrade

Found by a model tester of the operator's tools.

## How it showed

The new command restored a backup into a cluster of 0.1.0. After that cluster's upgrade, the projection expected checkpoints of another cluster.

## Cause

The command wrote a restore ID, which only newer builds add to the checkpoints.

## Fix

A restore into level 1 writes no restore ID.

## Cost

At level 1 only the cluster ID tells two restores apart, as in 0.1.0.

## Test

The tester's script, which needs nodes of 0.1.0. No Java test can start an empty cluster at level 1.
