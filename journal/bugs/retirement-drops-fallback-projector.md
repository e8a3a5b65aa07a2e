# A retirement removed the only fallback projector

Found by a model tester of patches, retirements and restores.

**How it showed.** The unused release of version 3 applied an input of version 2's workflows. After its retirement the input was skipped: 314 instead of 414.

**Cause.** The planner dropped the release of a retiring version, and a suspended projector that was being retired, whichever versions they served.

**Fix.** Such a release stays a candidate while it reads an event that a remaining ramping or withdrawn version stores. It ranks after those versions' own releases, and the retirement is refused only if nothing else reads the event.

**Cost.** None at run time.

**Test.** `RolloutPropertyTest.commandsKeepFallbackProjectorsAndConvertersAndOmitRevertedPatches`, `ProjectionExactnessTest.withdrawnVersionKeepsItsFallbackThroughDeploysPatchesAndRetirements`, `SchemaCompatibilityTest.suspendedProjectorRetiresOnlyAfterTheVersionThatNeedsIt`
