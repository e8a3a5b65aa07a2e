# A crash after the repair of a corrupt log lost the mark of its damage

Found by a model tester of operations, by reading.

**How it showed.** After a start that ended between the repair and the opening of the replicas, the node file named no damaged group. `remove --lost` would have counted that voter as intact.

**Cause.** The repair removes the evidence, and the mark was written after it.

**Fix.** The node writes the mark before the repair changes a file. A running replica that found its log corrupt had the same order: it discarded its entries, and the mark followed at the next control interval. The event loop now waits for the mark.

**Cost and limits.** One write of the node file on the event loop for each corruption.

**Test.** `ClusterMembershipTest.startThatEndsAfterTheRepairOfTheLogHasRecordedTheDamage`, `DamagedGroupsTest`
