# A start that ended early spent the restart tokens

Found by a model tester of replication.

**Symptom.** One node was down, and a second stopped gracefully. Its next start failed on an occupied port, or got SIGTERM at once. After a normal start, the groups waited for the third node.

**Cause.** A witness confirms a token only for the first new nonce that it sees, and the replicas sent messages before the port was bound. A confirmed replica asked for no new token until it had known a leader.

**Fix.** The replicas send nothing until the node has started, and the shutdown hook exists before that. A replica that has claimed a token expects the next one until it is trusted and has known a leader. The rules by which a token is granted and confirmed are unchanged.

**Cost and limits.** A stop waits up to 4 s for tokens instead of 1 s. A crash after the start still needs the third node: the survivors cannot tell that disk from an old one.

**Test.** `ClusterRecoveryTest.startThatFailsLeavesTheRestartTokensToTheNext` and `RestartTokenTest.replicaThatStopsBeforeTheElectionWaitsForANewToken`.
