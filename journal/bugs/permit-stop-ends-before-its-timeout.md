# `permit-stop` gave up after 33 s, whatever its timeout

Found by a model tester of assumptions about Kubernetes.

**Symptom.** While the metadata group had no quorum, `permit-stop --timeout 900` exited. As a `preStop` hook, that stopped the only witness of another node's restart token.

**Cause.** The command repeated only `CONFLICT`, so the client's request timeout ended it.

**Fix.** `StatusPoller` repeats every retryable failure until its timeout, also for drains and removals. A changed error message is no progress. The last request may have an unknown outcome, so the error no longer claims that no permit was granted.

**Test.** `StatusPollerTest`.
