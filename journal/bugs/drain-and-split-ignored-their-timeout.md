# A drain and a split ignored their timeout

Found by a model tester of operations.

**How it showed.** During a fault, `cluster drain` and `cluster split` exited with "Request timed out". Without a quorum of the metadata group, both did so after 30 s, whatever their `--timeout`.

**Cause.** Only the polls outlasted an outage. The request that starts the change had the client's timeout.

**Fix.** That request is idempotent, and is repeated after `UNAVAILABLE` until `--timeout`.

**Limits.** A command still exits after 2 s if none of its addresses accepts a connection, which probably explains the first two reports: a wrong address must fail quickly. `cluster remove` still fails without a quorum, because its operator may need `--lost`.

**Test.** `StatusPollerTest#requestIsRepeatedOnlyWhileUnavailableAndUntilTheTimeout`.
