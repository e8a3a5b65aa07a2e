# The rollback of a hotfix reopened a withdrawn version

Found by a model tester.

## How it showed

Version 2 was rolled back, and version 3 deployed. After a hotfix of version 2 and its rollback, workflows could migrate to the faulty release. So could they after an automatic reversal of the hotfix, or to a version that a reverted takeover had added.

## Cause

The mark was in the version assignment, which a generation record omits. So a rollback could clear it, but not restore it. A reversal set none.

## Fix

The stream type lists its withdrawn versions, so every generation record has them. Rollbacks and reversals restore the list of their target, and add what they withdraw. A first attempt kept intervals of generations in the assignment, which grow without a bound.

## Test

`WithdrawnVersionModelTest` runs every sequence of five commands.
