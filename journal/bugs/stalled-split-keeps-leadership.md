# A leader that stalled in a split kept its leadership

Found by a model tester of the replicated store, by reading, and confirmed in the simulator.

**Symptom.** While the leader could not create a split's child, as on a full disk, its partition applied nothing, and no follower took over.

**Cause.** Only the time of applying a batch counted as a stall, and a split's preparation precedes its batch.

**Fix.** The preparation counts too, so leadership moves after 6 s.

**Cost.** None.

**Test.** `SplitRecoveryTest.leaderWhosePreparationStallsTransfersItsLeadership`.
