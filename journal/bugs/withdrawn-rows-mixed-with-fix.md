# Reads merged withdrawn rows with those of the fix

Found by a model tester of projections.

**How it showed.** After a deletion, a rollback and a fix under the same version number, the total was 3190. The faulty release gives 400, and the fix 4000.

**Cause.** Builds with equal version numbers switched without asking the other partitions, while the partition with the deletion refused its build.

**Fix.** A partition reports whether its rows are withdrawn. The switch and the client's read treat such rows as another version.

**Cost.** Two fields in each response. A Java client of 0.2.0 or earlier can still merge both during the seconds of the switch.

**Test.** `BlockedRebuildTest.withdrawnRowsAreReplacedInAllPartitionsOrNone`
