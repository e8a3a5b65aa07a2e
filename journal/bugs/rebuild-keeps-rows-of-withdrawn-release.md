# A rollback made the withdrawn projector's rows live

Found by a model tester of projection checkpoints.

**How it showed.** A faulty projector was deployed under the same version, its rebuild failed partway, and the deploy was rolled back. The earlier release completed that build, which replaced the exact rows: the total was 102,576 instead of 1,200, without an error.

**Cause.** Any release of the version adopted a pending build, as it does a live one.

**Fix.** A rebuild of the live version starts again when the projector's code changes. That code is the projector's fingerprint, the upcasters of its release's newest logic version, and the nested libraries. A deploy that changes none of them continues the rebuild.

**Cost and limits.** A fix no longer resumes a stalled rebuild at its checkpoint. If the first stream of the type was deleted meanwhile, the new build is refused. A worker analyzes both releases once (not measured). Keyed partitions that had already switched keep their rows until the next rebuild. The pending build of another version still continues, because readers may have seen it.

**Test.** `ProjectionExactnessTest.rebuildKeepsNoRowOfAWithdrawnProjector`, which failed before the fix.
