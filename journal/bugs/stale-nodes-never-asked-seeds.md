# Connected nodes with old maps never asked their seeds

Found by a model tester of membership, by reading.

**Symptom.** Two nodes were down while all others were replaced. After their restart, they kept their old map, although their seed was a running member.

**Cause.** `MapSynchronizer` asked the seeds only while the node had no connection. Since each node dials its successors in the map, such nodes have one.

**Fix.** A node that is detached from the control tree always includes the seeds in its random poll.

**Cost and limits.** While the metadata group is down, the seeds receive a share of the detached nodes' polls, which are one a second per node.

**Test.** `ClusterMembershipTest.connectedNodesWhoseMapsListNoOtherRunningNodeAskTheSeeds`.
