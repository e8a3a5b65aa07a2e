# A restored rollout waited a minute for its driver

Found by a model that read why [an audit](../fault-runs.md#the-audits-silent-minutes) waited for its restored cluster.

**Symptom.** After a restore, a rollout that the backup had caught in progress did not advance for up to a minute, unless a client polled it. By reading, the same held after a promotion.

**Cause.** A request creates an application's driver, and `RolloutCoordinator` finds the others by listing the states once a minute. A restore writes the states without a request, usually just after the first listing of a new cluster has found none.

**Fix.** The coordinator lists once a second while there is no application. The delay then doubles up to a minute, because a restore writes the states one at a time. A driver that starts before the partitions are active gets `UNAVAILABLE`, and retries.
If a restore is interrupted between two states and resumed much later, the later ones can still wait a minute.

**Rejected.** A request from the restore command would be lost with that command, whose activation the nodes complete. A short interval in every cluster would read every state again and again.

**Cost.** One metadata read a second in a cluster without applications.

**Test.** `RolloutDiscoveryTest`.
