# Streams were deleted before a projection had applied them

Found by a model tester of retention.

**How it showed.** Twenty workflows that were deleted on request while a projector failed never reached its total. A policy deleted 137 of 1,404 workflows that a rebuild had not read, and 9 of 10 that the live tables lacked during a change of type.

**Cause.** A request waited only for the rebuild after a split. A policy read the watermark once for 256 workflows, and knew only the projections that are deployed with its type.

**Fix.** A request waits for every build of each projection that does not forget deleted streams. A policy waits for every build of every projection, and reads the watermarks again after each upload. A generation records the earlier types of a projection, and deletions wait for it while it is rebuilding. A pending build that gets a deletion before it has caught up does not replace the live one.

**Cost.** A deletion on request reads each projection's status, and waits for a stalled one until it is fixed, removed or declared to forget.

**Rejected, or still open.** Subscribers are not awaited: the cluster keeps no state for them. Refusing a cursor that is behind a deleted stream was rejected. It would bring no record back, would stop each subscriber that relies on the documented `DELETED` record, and would never let a first scan finish while a policy runs.

**Test.** `ProjectionExactnessTest.deletionWaitsUntilTheProjectionHasAppliedTheStream` and `policyWaitsForTheLiveTablesOfAnEarlierType`. `ErasureTest.rebuildThatStartsDuringAnUploadDelaysTheExpiry` covers the second reading.

The finder's script for the rebuild now fails in its set-up, because a rebuild after deletions needs `forgetsDeletedStreams`. With that declared, 0.2.0 loses 160 of 1,404 workflows, and `6dd0379c` none of 1,436.
