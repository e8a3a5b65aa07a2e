# A restart of all nodes skips the replay check

Found by a model tester of deploys.

**How it showed.** All nodes restarted with another default language, became ready, and parked 8 of 8 workflows.

**Cause.** The check needs a running owner as a control.

**Fix.** Not fixed, and no change was tried. Without a control, a failed sample may be a history that never replayed, so a refusal would stop the whole cluster for one stream. Digests park the affected streams instead, and `unpark` resumes them on the old runtime.

**Cost and limits.** None.

**Test.** `verification/known-issues/leads/k38-full-restart-skips-replay-check.py`, which is expected to fail.
