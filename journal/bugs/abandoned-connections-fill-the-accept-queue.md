# Callers that had timed out kept every client from connecting

Found by the realistic fleet schedule on 24 one-core machines.

**How it showed.** HTTP callers timed out after a second and reconnected. The accept queue held 4,096 closed connections, each with an unread request. A node accepted 160 a second, and for 150 s neither Java clients nor `cluster status` could connect.

**Cause.** An iteration of the event loop accepts 16 connections. Each got a gRPC handler, and its request was executed, because a closed connection looks like a half-closed one.

**Fix.** `TCP_INFO` tells a connection's state and how long its data has waited. One that is closed and has waited 500 ms is dropped at once, and does not count among the 16. So the queue is no longer than the callers' timeout.

**Cost.** One system call for each connection. A caller that half-closes its first request to a node that stalls for 500 ms gets no answer.

**Rejected.** Accepting more in each iteration would move the delay to the connections that are already open.

**Test.** `PortListenerTest.connectionsThatWereClosedDuringAStallAreNotServed`
