# A stale branch dropped a fix whose member had another name, or a revert from before the upgrade

Found by a model tester.

## How it showed

A branch with another change needed no flag to drop a fix that had changed a constructor or static block and added a field, or whose method or class a later deploy had renamed. Nor did a branch with a method that a deploy on 0.4.0 had reverted.

## Cause

A member that only one side has was never compared, and an initializer's name contains the fields of its class. The recall of 0.4.0's deploys recorded no return to a known member.

## Fix

An initializer's calls on a field, and its stores into a field's array, are part of that field's member. A member that the bound code lacks is stale if a deploy has replaced its code, and the bound code has a member that the JAR lacks. The recall records reverts, unless they come with a lower logic version.

[Bindings](../bindings.md#a-stale-branch-that-was-never-deployed) has the options, and the cases that stay open.

## Cost

A change that an earlier release has reverted needs `--bind` to return, like any other.

## Test

`StaleEditTest#branchWithoutTheFixOfARenamedMemberNeedsAFlag`, three of its fixes with an added field, and `StaleMethodTest#revertThatThePreviousBuildDeployedIsProtected`.
