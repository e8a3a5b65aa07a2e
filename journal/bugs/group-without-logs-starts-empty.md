# A group whose members had all lost their data started empty

Found by a model that reviewed the restart rule.

**Symptom.** With `wal` and `groups` deleted on every node, a group that had never moved elected a leader and served no data.

**Cause.** Its initial members are bootstrapped again, and nothing outside the log said that the group had ever committed an entry.

**Fix.** The node file lists such groups. A replica of one with an empty log votes but does not campaign, so the group starts only from a member with data.
Not voting either would have made a power failure with one such replica wait for an operator.

**Still open.** A majority that goes back to older data, such as flushed stores without their logs, resumes from that data. That is outside the guarantees.

**Cost.** A few writes of the node file in a new cluster, or after the upgrade. Earlier releases keep the field and ignore it.

**Test.** `MetadataDamageTest.groupStartsOnlyFromAMemberThatKeptItsData`.
