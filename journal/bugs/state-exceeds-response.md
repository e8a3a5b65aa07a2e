# An accepted state could not be queried

Found by a model tester of limits and access.

**Symptom.** Twelve million Chinese characters fit the state limit, but each query failed with `LIMIT_EXCEEDED`.

**Cause.** The state limit follows the heap, and a response has at most 32 MiB. Refusing such steps would have stopped workflows that run today.

**Fix.** After that error the client reads the state in parts of 24 MiB, and joins them if the whole state's hash has not changed. HTTP and gRPC use that client.

**Cost.** Each part encodes the whole state. If it changes during each of five reads, the query fails with `UNAVAILABLE`. The responses of `unpark`, `retry-task` and `cancel-task` have no parts.

**Test.** `LogicIsolationTest.stateAboveTheMessageLimitIsReadInParts`.
