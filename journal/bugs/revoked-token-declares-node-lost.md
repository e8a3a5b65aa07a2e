# A node that had missed a revocation accepted the token for `remove --lost`

**Found by** a model's review of the documented faults.

**Cause.** The declaration must work without a quorum, so the node used only its own copy of the revocations.

**Fix.** The node first asks the hosts of the metadata group and of the lost node's groups. One that knows the revocation refuses the token. A successful revocation is stored on every node that it does not name as unconfirmed.

**Cost and limit.** A declaration waits 2 s for another node that is down. If no node that knows the revocation answers, the run equals one without a revocation, in which the declaration must succeed. A node of an earlier release ignores the question.

**Tests.** `PeerRevocationsTest`, `SecuredClusterTest#nodeTellsAPeerThatDeclaresALostNodeOfARevocation`.
