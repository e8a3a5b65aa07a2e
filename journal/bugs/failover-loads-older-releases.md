# A failover waited for the releases of older logic versions

Found by a model tester of handoffs.

**Symptom.** With 24 releases of 14 MB, signals waited 5 s.

**Cause.** A follower loaded only the current release, and unloaded even that after 10 idle minutes.

**Fix.** It also loads up to 64 older releases, newest first, while the cache is less than half full, and keeps them all from expiring. Selecting them by open streams would need a read of every partition.

**Cost.** Up to a sixth of the heap for releases that may be idle.

**Test.** `FailoverBacklogTest.followerLoadsTheReleasesOfOlderLogicVersions`.
