# A faulty upcaster ran again after it was rolled back or fixed

Found by a model tester of patches, retirements and restores.

**How it showed.** Five dollars were stored as 50 cents, after the deploy of a release without the upcaster, or after the retirement of the release that had fixed it.

**Cause.** The planner preferred the highest version up to the start version, withdrawn or not, and nothing compared the code.

**Fix.** The last current release and the existing suppliers precede the order of versions. Manifests have a fingerprint for each converter, and a retirement is refused if the next supplier's differs.

**Cost.** A converter that was only refactored also counts as other code, so its supplier retires only after a deploy that has the converter.

**Test.** `RolloutPropertyTest.commandsKeepFallbackProjectorsAndConvertersAndOmitRevertedPatches`, `SchemaCompatibilityTest.retirementReplacesAConverterOnlyWithTheSameCode`
