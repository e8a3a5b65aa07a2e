# A stale branch dropped a fix that changed no existing method

Found by a model tester. The fix in a library's callback was found by reading.

## How it showed

A branch with another change needed no flag to drop a fix that had added or removed an override, changed an anonymous or local class, a record's constructor or a `case` label over another file's enum, or swapped two lambdas. Nor did a branch that had only raised a projection's version. A fix in an override of a nested library's method changed no fingerprint at all.

## Cause

The history of methods left out whatever the compiler numbers or generates, and whatever only one side has. An exemption for the repair of a projection version admitted the same JAR from a stale branch. A handler's analysis does not read libraries, so it found no call of their callbacks.

## Fix

One rule: a change of behavior changes a member that the code has both before and after it. `MemberFingerprints` hashes the code that a call runs, whichever class declares it, so an override changes a member even where it is undeclared. `CanonicalCode` replaces each number of the compiler by what it denotes. Converters have members too, and a manifest has a second fingerprint that covers callbacks. The exemption is deleted. [Bindings](../bindings.md#a-stale-branch-that-was-never-deployed) has the options.

## Cost

A repair of a projection version that restores an earlier method needs `--bind`, like any revert. So does the return of an `@Effect` setting to an earlier value. A deploy that changes a converter analyzes both JARs. The history of members has up to 256 successions, about 5 kB, for each handler, converter and projector.

## Test

`StaleEditTest` has 37 kinds of fixes, each with a stale branch and its merge, and nine refactorings that need no flag. `StaleMethodTest#returnToAMethodOfThePreviousProjectionVersionNeedsAFlag`.
