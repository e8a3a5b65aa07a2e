# The clients retried a body that no node accepts

Found by a model tester of the clients, by reading.

**How it would show.** An effect loop resends a result above 32 MiB without end, if sending it takes over 5 s.

**Cause.** A node refuses such a body, and closes the connection 5 s later. The client, which is still sending, sees an outage.

**Fix.** The Python and TypeScript clients raise `LIMIT_EXCEEDED` before they send it, so the loop fails the attempt.

**Cost.** None.

**Tests.** `test_oversized_result_is_refused_without_a_node`, and its counterpart in `faults.test.ts`.
