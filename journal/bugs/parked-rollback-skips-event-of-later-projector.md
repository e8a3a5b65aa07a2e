# After `rollback --park`, an event of a later projector was skipped

Found by a model tester of clients.

**How it showed.** One release added an event, and the next added it to the projector. After `rollback --park` of both, a rebuild gave 100 instead of 70, and deploying again did not repair it.

**Cause.** Only the release of a suspended logic version counted as a suspended projector. A release that changes only the projector has no version.

**Fix.** From feature level 3, `rollback --park` records in `Deployment.suspended_projectors` each withdrawn projector that reads more events than the remaining one. A record that selects one waits. The list ends with a new current release that leaves no version suspended.

**Cost.** The projection can wait while its logic runs, and deploying the current JAR again does not end that. Nodes keep and load those JARs. Retiring such a release removes it from the list.

**Rejected, or still open.** Waiting only while a version is suspended kept the projection running, but it skipped a withdrawn takeover's events that a plain rollback applies, and no deploy repaired that. A generation below level 3 has no such list.

**Test.** `ProjectionExactnessTest.recordThatNeedsTheProjectorOfALaterReleaseWaits` and `recordOfAParkedTakeoverWaitsWithoutASuspendedVersion`
