# A slow shadow delayed the first step after a failover

Found by a model tester of failovers.

**Symptom.** After a takeover had made a step of 25 ms fast, a workflow of 240 KB waited 7 to 9 s for its first step on a new leader.

**Cause.** A second of execution brings a snapshot forward, but only the serving release's time was counted, also for the shadow's snapshots.

**Fix.** Each release's cost has its own execution time and state size: the serving one, the shadow, and the one that a takeover prepares.

**Cost.** A slow shadow stores a snapshot for each second of its execution.

**Test.** `RehydrationTest#slowStepsOfALargeStateBringItsSnapshotForward`.
