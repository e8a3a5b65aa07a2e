# A retirement revived the faulty projector of a whole projection

Found by a model tester of retirements, ramps and projection checkpoints.

**How it showed.** Two withdrawn releases had version 2 of a projection. After the retirement of the fixed one, a total was 1,007 instead of 107.

**Cause.** A retirement compared only fallback projectors.

**Fix.** `SupplierComparison` also compares the supplier of a whole projection, and ignores projectors that cannot share its rows. The projection may still return to the current release.

**Cost.** Of two withdrawn releases with different projectors, the earlier one must retire first.

**Test.** `SchemaCompatibilityTest.retirementPassesAWholeProjectionOnlyToTheSameCode` and `retirementOfTheLastWithdrawnVersionReturnsAProjectionToTheCurrentRelease`
