# A node at its client limit refused other nodes

Found by a model tester of membership.

**Symptom.** Signals through a restarted node failed with `UNAVAILABLE` for every partition that the node at its limit led.

**Cause.** Only the peer protocol was exempt, but nodes and workers also connect with gRPC.

**Fix.** A node certificate exempts any connection. Without security, a gRPC connection beyond the limit stays unidentified until its first call, which must have the header `pinlog-node`.

**Cost and limits.** Without security, the nodes of earlier releases send no header, and any client could send it.

**Test.** `PortListenerTest.grpcCallsOfNodesAreServedAtTheClientLimit`.
