# A stale branch with another change dropped a fix

Found by a model tester.

## How it showed

A branch from before a handler's fix had changed another method of that handler. Its deploy needed no flag.

## Cause

The stale check compared only whole handlers and projectors, and the branch's fingerprint was new.

## Fix

It also remembers which method or resource replaced which, and the refusal names the one that the branch has in its replaced form. [Bindings](../bindings.md#a-stale-branch-that-was-never-deployed) has the options, and why a branch that edits the fixed method cannot be recognized.

## Cost

A deliberate revert of one method needs `--bind`, as that of a whole handler does.

## Test

`StaleMethodTest`
