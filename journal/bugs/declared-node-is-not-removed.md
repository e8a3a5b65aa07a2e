# The first of two lost nodes was declared, but not removed

Found by a model tester of quorums.

**How it showed.** With five replicas, all nodes stopped and three returned. The first `cluster remove --lost` failed with `UNAVAILABLE`, and did not say that its declaration held. After the second, the first node stayed a voter.

**Cause.** Only the client removed a declared node from the map, which needs a quorum. A command with two nodes also awaited the first removal before the second declaration.

**Fix.** The metadata leader removes every declared node. The command declares all of its nodes first, and its error lists those that it has declared. It still fails without a quorum, because success means that the replicas have moved.

**Cost and limits.** A leader of an earlier release needs the command again.

**The status.** A cluster with two of three replicas said only `healthy`. It now also reports `missingReplicaCount`, and its text says "under-replicated". `healthy` keeps its documented meaning: that state equals a new cluster of two nodes, and scripts wait for `healthy` after a removal.

**Test.** `ClusterMembershipTest.declaredNodeIsRemovedWithoutAnotherRequest`.
