# A rebuild after deletions changed totals silently

Found by a model tester of retention.

**How it showed.** A total of 2000 became 1000 after a rebuild, a new version or a restore. A count of 5 became -7, because the rebuild applied the deletions of streams that it had never seen.

**Cause.** Only splits checked for deleted streams. A new cursor starts at the oldest `DELETED` record that is still stored.

**Fix.** A build that has applied no record drops the `DELETED` records that it reads, and is marked as omitting streams. Unless the projection declares `forgetsDeletedStreams`, `projection rebuild` is refused, a marked build never replaces the live one, and marked live rows have an error in their status.

**Cost.** `projection rebuild` makes one more request to each partition. Projections of types with deletions must declare `forgetsDeletedStreams` before they change their version.

**Rejected, or still open.** Refusing the deploy would not cover rollbacks, which are never refused. Builds of release 0.2.0 have no mark.

**Test.** `ProjectionExactnessTest.rebuildOmitsDeletedStreamsOnlyIfDeclared` and `firstBuildReportsDeletedStreamsAndDoesNotApplyTheirDeletions`
