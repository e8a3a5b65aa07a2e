# `cluster remove --lost` counted a voter without state

Found by a model tester of membership.

**Symptom.** One voter had returned to a disk from before it received its replicas. Declaring a second voter lost was accepted, and the cluster never served again.

**Cause.** `LostNodeCheck` ignored the reports without voters, which show that a running replica has no state and cannot vote.

**Fix.** A running voter counts only if it reports its state, which it does not before it has opened its replica. It is not subtracted from the map's target of a move: a learner has no state either, and the declaration may be what lets its copy proceed.

**Cost and limits.** A voter without state still counted while it was stopped, which [now needs a flag](voters-counted-without-evidence.md). Counting only the voters that answer was built and undone: it refused a correct declaration while a second voter was merely stopped, and the group stayed down after that voter had returned. No node can tell the two cases apart. If the declared node has really lost its data, the group has no majority with or without the declaration.

**Test.** `LostNodeCheckTest.aVoterWithoutStateDoesNotCountTowardsTheMajority` and `aRunningVoterCountsOnlyWhileItReportsItsState`. `verification/known-issues/membership/lost-node-beside-stopped-empty-voter.py` shows the limit.
