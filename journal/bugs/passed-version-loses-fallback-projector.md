# A withdrawn version lost its fallback projector once a higher version started

Found by a model tester of patches, retirements and restores.

**How it showed.** Version 2 emitted an event that only its projector read, and was rolled back. After the deploy of a higher version and a patch, a restore, split or rebuild gave 1656 instead of 1712. With two withdrawn versions, the deploy alone gave 314 instead of 321.

**Cause.** Below the start version, an emitted event selected a fallback only if that exact release had written the record.

**Fix.** The record's logic version selects the fallback: one that the fallback's release serves, or one in `Supplier.logic_versions`. The planner adds a version to that list when the start version passes it, and removes it when a current release implements it.

**Cost.** While such a version exists, a page reads the head of each stream with an event that only a fallback reads.

**Rejected, or still open.** No rule without stored state tells a withdrawn version from an older one whose projector ignored the event on purpose. The list needs feature level 3, so a version that was passed earlier has only its own release as a fallback.

**Test.** `RolloutPropertyTest.commandsKeepFallbackProjectorsAndConvertersAndOmitRevertedPatches`, `ProjectionExactnessTest.withdrawnVersionKeepsItsFallbackThroughDeploysPatchesAndRetirements`
