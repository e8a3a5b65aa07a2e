# Waits stopped an idle node

Found by a model tester.

**How it showed.** The waits of disconnected callers kept 7,500 sockets, so that the node closed every new connection. 1,314 waiting signals of 50 kB got every application's signals refused. After one large page, 20 result waits blocked all reads of their type. 24 waiting signals of 1 MB delayed another application's by 27 s.

**Cause.** The transports knew only a request's start and its response. A wait kept its connection, its body's charge, its turn and that turn's platform thread.

**Fix.** A [`RequestScope`](../request-admission.md) tells the transport when the wait starts, and the forwarder when the caller has left. Waits have their own budget. A result takes its read turn after the wait.

**Cost.** An HTTP client that closes only its output waits for at most 0.5 s, and then gets `PENDING` or 202.

**Tests.** `RequestAdmissionTest.waitingSignalsHoldNoBodyOrTurn`, `grpcWaitHoldsNoBodyAndEndsWithItsCall` and `resultWaitsHoldNoReadTurnAndEndWithTheirConnections`
