# An oversized state did not revert a takeover

Found by a model tester of deploys.

**How it showed.** A takeover's release kept a copy of a 20 MB text. The signal failed at every attempt, although the previous release could apply it.

**Cause.** The size check returned before the shadow executed the step.

**Fix.** The refusal goes through the shadow comparison like an exception. It is no mismatch if the shadow's state exceeds the limit too.

**Cost.** The shadow also executes such a step.

**Test.** `ShadowTest.stateThatIsTooLargeOnlyInTheNewReleaseIsAMismatch` and `stateThatIsTooLargeInBothReleasesIsNoMismatch`.
