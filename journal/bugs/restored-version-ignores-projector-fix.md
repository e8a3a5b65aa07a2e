# The rows of a restored version ignored every later fix

Found by a model tester of projection checkpoints.

**How it showed.** After a deletion, version 2 was refused, and another JAR brought back the projector of version 1. The refusal stayed, and a later fix did not apply: the total was 8 instead of 503.

**Cause.** `ProjectionRunner.isWithdrawn` compared the hashes of the releases, so an unchanged projector counted as other code.

**Fix.** It compares [the projector's code](rebuild-keeps-rows-of-withdrawn-release.md). The fingerprints come from the JARs: a stored one would depend on the build of Pinlog, and 0.2.0 would preserve it while it changes the release. A deleted JAR counts as other code.

**Cost.** In that state, each runner's first answer waits for the analysis of both releases (not measured). If the earlier JAR has been deleted, it also waits until the nodes that could store it have answered.

**Still open.** If a rollback and a changed projector both precede the end of a database outage, the tables count as withdrawn. Their checkpoint is then the same as after [a fix under a withdrawn version](reused-projection-version-keeps-withdrawn-rows.md), which needs the rebuild. A rollback to the earlier code, and the same deploy again, ends it.

**Test.** `ProjectionExactnessTest.unchangedProjectorInAnotherReleaseContinuesTheLiveRows`, which failed before the fix.
