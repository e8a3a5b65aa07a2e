# The merge of a hotfix was refused as a revert

Found by a model tester.

## How it showed

A handler changed in a second deploy of version 1, and version 2 kept that code. After a hotfix for version 1 alone, its plain merge into version 2 was refused as stale. The message called the merge a revert.

## Cause

A hotfix succeeded a higher version's handler only if that equaled the one in the release that had added the hotfix's logic version. Later deploys of that branch did not count.

## Fix

It also succeeds the handler of the last deploy in effect that had its logic version. A refusal speaks of a revert only if the bound code has replaced the JAR's.

## Cost

A deploy with `--bind` reads the list of generations.

## Test

`StaleMethodTest#hotfixOfAHandlerThatHadChangedOnItsOwnBranchIsMergedWithoutAFlag` and `hotfixThatLacksAHigherVersionsChangeIsNotCalledARevert`
