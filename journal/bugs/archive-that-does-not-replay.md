# A workflow was deleted although its archive could not replay it

**Found by** a model tester of retention.

**How it showed.** `replay --archived` gave `DIGEST_MISMATCH` for good if the workflow had expired during a takeover that was later rolled back, or had diverged.

**Cause.** The archiver guessed each segment's release from the deployment and the last record, and never replayed.

**Fix.** `SegmentReleases` replays each segment on the serving release, then the shadow, then the withdrawn ones, and archives the first that reproduces it. A history that none replays stays in the cluster, `retention get` names it, and the others still expire.

**Cost and limits.** An expiry with an archive reads the history twice more for a workflow of one segment, and replays it once; not measured. Histories that `--skip-unreplayable` accepted no longer expire into an archive.

**Test.** `ArchiveReplayTest`.
