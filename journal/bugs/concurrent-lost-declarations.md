# Two concurrent `cluster remove --lost` took a majority

Found by a model tester of membership, by reading.

**Symptom.** Two nodes each accepted the declaration of another voter of one group.

**Cause.** Each checked only the declarations in its own node file.

**Fix.** A node lists a declaration in its status before it reads the other statuses, and the check counts every listed declaration. So at least one of two sees the other. A lock in the metadata group was rejected, because the command must work without a quorum.

**Cost and limits.** Both commands can be refused. Two nodes that cannot reach each other, or a node of an earlier release, can still accept both. [A fix was tried and undone](lost-node-beside-voter-without-state.md).

**Test.** `ClusterMembershipTest.concurrentDeclarationsDoNotTakeAMajority`.
