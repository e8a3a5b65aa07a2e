# `cluster remove --lost` counted a voter without state

Found by a model tester of membership.

**Symptom.** One voter had returned to a disk from before it received its replicas. Declaring a second voter lost was accepted, and the cluster never served again.

**Cause.** `LostNodeCheck` ignored the reports without voters, which show that a running replica has no state and cannot vote.

**Fix.** A current voter counts only if it reports its state, so neither a stopped one nor one that has not opened its replica does. It is not subtracted from the map's target of a move: a learner has no state either, and the declaration may be what lets its copy proceed.

**Cost and limits.** A declaration is refused while a second voter of one of its groups is down. That group could not serve either way, but the lost node's other groups may have to wait too.

**Test.** `LostNodeCheckTest.aVoterWithoutStateDoesNotCountTowardsTheMajority` and `aVoterCountsOnlyWhileItReportsItsState`.
