# A cancelled wait for a reply reported CONFLICT

Found by the test suite, after two changes that each passed alone.

**How it showed.** An HTTP client that closed its output during a signal's wait got 409, although the signal was applied. It looked like a race on busy cores, but is not one.

**Cause.** The forwarder ends a wait with a non-retryable failure, and relied on `WorkflowClient` to turn every failure of a wait into `PENDING`. The other change limited that to retryable failures.

**Fix.** The forwarder keeps the step's response, and returns it if the wait is cancelled.

**Test.** `RequestAdmissionTest.waitingSignalsHoldNoBodyOrTurn`
