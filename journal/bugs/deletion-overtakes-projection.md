# Streams were deleted before a projection had applied them

Found by a model tester of retention.

**How it showed.** Twenty workflows that were deleted on request while a projector failed never reached its total. A policy deleted 137 of 1,404 workflows that a rebuild had not read, and 9 of 10 that the live tables lacked during a change of type.

**Cause.** A request waited only for the rebuild after a split. A policy read the watermark once for 256 workflows, and knew only the projections that are deployed with its type.

**Fix.** A request waits for every build of each projection that does not forget deleted streams. A generation records the earlier types of a projection, and deletions wait for it while it is rebuilding. A pending build that gets a deletion before it has caught up does not replace the live one.

**Cost.** A deletion on request reads each projection's status, and waits for a stalled one until it is fixed, removed or declared to forget.

**Rejected, or still open.** A policy still reads the watermark once for a page, and ignores the earlier types: only requests are fixed. Subscribers are not awaited: the cluster keeps no state for them.

**Test.** `ProjectionExactnessTest.deletionWaitsUntilTheProjectionHasAppliedTheStream`
