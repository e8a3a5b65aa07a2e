# A stale branch dropped a fix that 0.4.0 had deployed

Found by reading.

**How it showed.** After the upgrade, a branch with another change needed no flag to drop a fix from before it.

**Cause.** 0.4.0 recorded only whole fingerprints, and one hash of all libraries.

**Fix.** The first deploy or patch of each application analyzes its last 64 deploys in effect, and records the members and libraries of each succession that the whole fingerprints confirm.

**Cost and limits.** That command waits for up to 64 analyses, and reports its progress. A retired, lost or refused JAR is skipped.

**Test.** `StaleMethodTest#fixThatThePreviousBuildDeployedIsProtected`. A node that was upgraded from 0.4.0 refused such a branch too.
