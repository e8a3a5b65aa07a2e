# `cluster init` on a wiped seed started a second cluster

Found by a model tester of power failures.

**Symptom.** Two clusters acknowledged different records at one position.

**Cause.** Initialization asked only the other seeds, and there were none.

**Fix.** A node records a refused handshake in which a cluster expects another node at its address, and initialization refuses such a node. No fix is possible while all members are down or cut off: the node then has the disk, options and messages of a first installation, in which `init` must succeed.

**Cost.** Initializing a node without another seed waits 2 s for a dial.

**Test.** `ClusterInitializationTest.emptyOnlySeedDoesNotCreateASecondCluster`.
