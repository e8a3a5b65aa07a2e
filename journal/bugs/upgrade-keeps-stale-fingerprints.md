# After an upgrade, a plan misreported the code of projectors

Found by a model tester of patches, retirements and restores.

**How it showed.** Over a release that 0.2.0 had deployed, an unchanged projector was reported as different code, and a branch without the last fix was not reported as older code.

**Cause.** [Fingerprints changed](fingerprint-omits-decoded-classes.md), but the manifests that 0.2.0 had stored were still used.

**Fix.** Manifests have a new key prefix, so each deployed JAR is analyzed again. An earlier manifest serves only a JAR that this build refuses to analyze.

**Cost and limits.** One analysis of each deployed JAR after an upgrade, in the background, as after one from 0.1.0. It was not measured.

**Test.** `ManifestCatalogTest.manifestOfAnEarlierBuildServesOnlyAReleaseThatCannotBeAnalyzed`
