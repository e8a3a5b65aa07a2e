# A restart of all nodes skips the replay check

Found by a model tester of deploys.

**How it showed.** All nodes restarted with another default language, became ready, and parked 8 of 8 workflows.

**Cause.** The check needs a running owner as a control.

**Fix.** Not fixed. Digests park the affected streams, and `unpark` resumes them on the old runtime.

**What failed.** 5f13d321 refused a worker if a version's whole sample, of at least two streams, failed. It waited up to 40 s for a partition's leader, and had a property to skip the check. A model tester of restarts then upgraded a cluster of 0.2.0 with two histories that had never replayed: no worker attached, so every application was unavailable. That is worse than this bug, so the change was reverted. A fix needs stored evidence that a sampled history replayed on the old runtime.

**Cost and limits.** None.

**Test.** `verification/known-issues/leads/k38-full-restart-skips-replay-check.py`, which is expected to fail.
