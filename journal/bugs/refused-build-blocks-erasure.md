# A refused build blocked deletions and purges

Found by a model tester of projections.

**How it showed.** After one deletion and a change of version, `stream delete` timed out and `cluster purge` failed.

**Cause.** Both waited for a pending build that never advances, because it would omit the deleted stream.

**Fix.** The status says that the build is refused, and both then wait only for the live rows. The keyed rows of a build that is refused partway are deleted; no test covers that.

**Cost.** One field in each response.

**Test.** `BlockedRebuildTest.refusedBuildDelaysNeitherDeletionsNorPurges` and `refusedBuildDelaysNoExpiry`
