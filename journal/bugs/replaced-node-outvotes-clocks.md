# One machine's wrong clock outvoted two correct ones

Found by model testers of the core and of upgrades.

## How it showed

A machine that was 91 days ahead rejoined twice with an empty disk. The other nodes adopted its time, and deleted workflows 90 days early.

## Cause

[The majority clock](clock-of-one-node.md) kept the vote of each node ID for an hour.

## Fix

Only the members of the cluster map vote.

## Cost

None measured.

## Test

`ClusterClockTest.formerIdsOfAMachineHaveNoVote`
