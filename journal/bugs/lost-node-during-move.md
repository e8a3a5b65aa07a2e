# `cluster remove --lost` took a moving group's majority

Found by a model tester of the replicated store.

**Symptom.** Two of three voters were declared lost, and the partition never served again.

**Cause.** The check counted the map's replicas, which included an empty learner.

**Fix.** `LostNodeCheck` also checks the voters that the replicas report, and both halves of a joint configuration. Without a report, any host may be a voter.

**Cost.** A declaration can be refused until a replica of the group answers.

**Test.** `LostNodeCheckTest`.
