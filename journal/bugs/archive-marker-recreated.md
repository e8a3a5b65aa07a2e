# `retention set` recreated the marker of an unmounted archive

**Found by** a model tester of external systems.

**How it showed.** Histories expired into the empty mount point, and were unreadable after the remount. `workflow delete` succeeded and left the archived copy.

**Cause.** `set` always created a missing marker.

**Fix.** It creates one only at a location that no policy of the cluster names or has used, in any spelling of its URL. Elsewhere the check that follows fails.

**Cost and limits.** To start again after an archive is lost for good, use another URL. The marker has no identity, so another Pinlog archive mounted at the same path is accepted.

**Test.** `RetentionTest#directoryArchiveOutlivesItsReleaseAndDelaysExpiryWhileItIsMissing`.
