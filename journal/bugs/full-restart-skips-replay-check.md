# A restart of all nodes skips the replay check

Found by a model tester of deploys.

**How it showed.** All nodes restarted with another default language, became ready, and parked 8 of 8 workflows.

**Cause.** The check needs a running owner as a control.

**Fix.** Without a control, a failed sample may be a history that never replayed, and one stream must not stop the cluster. So a worker is refused if a version's whole sample, of at least two streams, fails. The first node to start waits up to 40 s for a partition's leader; it gave up after 5 s.

**Cost and limits.** A version that never replayed keeps all nodes unready after a full restart on another runtime, until the operator sets `pinlog.skipReplayCheck`. A node without any available partition attaches its worker up to 40 s later. A difference in only some streams still passes; digests park those, and `unpark` resumes them on the old runtime.

**Test.** `RuntimeCheckTest`. `verification/known-issues/leads/k38-full-restart-skips-replay-check.py` shows what remains.
