# `cluster remove` of a dead node waited for a JAR that no node had

Found by a model tester of membership.

**Symptom.** In a cluster that had lost a rollback's JAR, the command waited forever for the new node to fetch releases.

**Cause.** A fetch gives up only when every member reports the JAR as missing, and the dead node is a member until the command ends.

**Fix.** The node keeps trying, and reports which members' silence is the only obstacle. The command does not wait if its own status shows all of those as unreachable. Giving up in the node was rejected: one timeout of a draining node could lose the last copy.

**Cost and limits.** A JAR whose only copy is on a node that is down is lost with that node's removal.

**Test.** `NodeReplacementTest`, `NodeChangeCommandTest`.
