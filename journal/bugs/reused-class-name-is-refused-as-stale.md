# A new class with the name of a renamed one was refused as a stale branch

Found by a model tester. The [check of unmatched members](stale-branch-drops-fix-of-unmatched-member.md) had caused it.

**How it showed.** `Fee` got a `toString`, and was renamed. An unrelated class `Fee` later needed `--bind`, for a `toString` that it did not declare.

**Cause.** Every undeclared override has one fingerprint, so the new class seemed to restore replaced code.

**Fix.** An undeclared member does not count in a class that the bound code lacks, if that has methods, and none of them was deployed before.

**Cost.** A stale branch that has edited every method and every user of a renamed class can drop an override that a fix had added to it.

**Test.** `StaleEditTest#refactoringNeedsNoFlag` and `#branchWithoutTheOverrideOfARenamedClassNeedsAFlag`.
