# An accepted state could not be queried

Found by a model tester of limits and access.

**Symptom.** Twelve million Chinese characters fit the state limit, but each query failed with `LIMIT_EXCEEDED`.

**Cause.** The state limit follows the heap, and a response has at most 32 MiB. Refusing such steps would have stopped workflows that run today.

**Fix.** After that error the client reads the state in parts of 24 MiB, and joins them if the whole state's hash has not changed. HTTP and gRPC use that client. The worker keeps the state of the first part, because steps otherwise restarted every read. `unpark`, `retry-task` and `cancel-task` reported `LIMIT_EXCEEDED` after they had succeeded; their responses now omit such a state, and the client queries it.

**Cost.** A worker keeps up to eight such states through soft references. If a state is evicted and changes during each of five reads, the query fails with `UNAVAILABLE`. A client of 0.2.0 gets a repair's response without the state.

**Test.** `LogicIsolationTest.stateAboveTheMessageLimitIsReadInParts`.
