# A stale method dropped a fix after a rollback, a hotfix or a new projection version

Found by a model tester.

## How it showed

A branch with the faulty method and a change in another one needed no flag if the fix had followed a rollback, was a revert, was a merged hotfix of an older logic version, or had raised the projection's version. The plain merge of a hotfix was instead refused as stale.

## Cause

The history of methods omitted reverts, hotfixes and changes of the projection version. Its check asked only whether the bound method had replaced the JAR's, and after a rollback both descend from a third. A hotfix counted as concurrent with a higher version's handler even if that was the code it had started from.

## Fix

Every checked replacement is recorded, and a known method must have succeeded the bound one, and not the reverse. A hotfix succeeds a handler that equals the one in its own logic version's release.

## Cost

Repeating a reverted change needs `--bind`, since a stale branch sends the same JAR. So does a repair of a new projection version that restores one method and changes another.

## Test

`StaleMethodTest`
