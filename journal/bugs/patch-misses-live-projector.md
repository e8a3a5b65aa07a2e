# A patch missed the projector of the live rows

Found by a model tester of patches, retirements and restores.

**How it showed.** While a new projection version waited, a patch left the live build on the faulty library: 4564 instead of 70100.

**Cause.** A build of an earlier version kept its release, which no generation names. For the same reason it lost its fallback projectors, and skipped their events.

**Fix.** From feature level 3, `Deployment.patched_projectors` maps a build's release to the one that runs, and `ProjectionChange.earlier_fallbacks` keeps its fallbacks. `release patch` also patches the releases that the projections' status names. Keyed and JDBC builds share this code.

**Cost.** Nodes keep, and later patches copy, each patched release with a projector until it or its original is retired. `release patch` reads the status of each projection.

**Rejected, or still open.** Storing the patched release in the build would keep it after the patch's rollback.

**Test.** `ProjectionExactnessTest.liveBuildOfAnEarlierVersionKeepsItsFallbackAndGetsPatches`
