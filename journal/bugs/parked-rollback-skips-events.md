# After `rollback --park`, a projection skipped records

Found by a model tester of clients.

**How it showed.** A split after the rollback changed a total from 70 to 100, and deploying the release again did not repair it.

**Cause.** The rollback dropped the fallback projector, and the remaining one skipped an event whose name it did not know.

**Fix.** The projectors of suspended versions take part in the selection, last. A record that selects one stops the build with an error until a deploy.

**Cost.** The runner loads the suspended releases.

**Rejected, or still open.** Stopping at every unknown event of a suspended version would stall projections that never read it. A later, projector-only release [needed another fix](parked-rollback-skips-event-of-later-projector.md).

**Test.** `ProjectionExactnessTest.recordThatNeedsASuspendedProjectorWaits`
