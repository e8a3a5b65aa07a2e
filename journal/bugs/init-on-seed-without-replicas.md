# `cluster init` started a second cluster on a wiped seed without replicas

Found by a model tester of membership.

**Symptom.** The only seed was drained and wiped. `init` succeeded, and both clusters acknowledged position 0 of one stream.

**Cause.** Only a dial tells an empty node that it has a member's address, and members dialed only their groups' nodes and their ancestors.

**Fix.** Each node stays connected to the next three nodes of the map. Dials by the metadata leader were rejected, because they need a quorum, and dials to the seeds, because a seed's name may differ from its address in the map.

**Cost and limits.** Up to six more connections per node, each with a heartbeat and an empty message per second. The cost in CPU was not measured. One of the three nodes before the seed must run this release and reach it.

**Test.** `ClusterInitializationTest.emptyOnlySeedThatHeldNoReplicaDoesNotCreateASecondCluster`.
