# `cluster remove --lost` counted a voter without state

Found by a model tester of membership.

**Symptom.** One voter had returned to a disk from before it received its replicas. Declaring a second voter lost was accepted, and the cluster never served again.

**Cause.** `LostNodeCheck` ignored the reports without voters, which show that a running replica has no state and cannot vote.

**Fix.** Such a replica is subtracted from the current voters. It is not subtracted from the map's target of a move: a learner has no state either, and the declaration may be what lets its copy proceed.

**Cost and limits.** A voter without state still counts while it is stopped or has not opened the replica.

**Test.** `LostNodeCheckTest.aVoterWithoutStateDoesNotCountTowardsTheMajority`.
