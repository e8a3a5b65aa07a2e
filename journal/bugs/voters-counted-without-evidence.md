# `cluster remove --lost` and `permit-stop` counted voters without evidence

Found by a model tester of replication.

**Symptom.** Two of three nodes acknowledged a record. One of them then lost its log and its store, and the other did not boot. The status recommended `remove --lost` for the second, which banned the only copy. Separately, a node without disk space counted as healthy, so a permitted stop took the majority.

**Cause.** Each of three checks had its own test of a voter. A replica of a group that has never moved starts again with its initial voters, which `LostNodeCheck` took for data. A follower answers heartbeats without an fsync, so it knows its leader although it stores nothing.

**Fix.** `VoterState` is the one classification. A node records in its node file the groups whose log was missing or corrupt, before it creates that log again, and clears the record when the replica has caught up. A leader reports the members that have not synced a recent commit. A declaration needs a majority that answers, has no such record and can write. Permits and `healthy` also need current logs, and a permit needs space above the reserve.

**Options.** An empty applied index is no evidence: a young store has not flushed, and a replica that lost only its log has a high one. The leader's `caughtUpMembers` compares applied indexes, which lag under load although the follower can commit. [Counting only the voters that answer](lost-node-beside-voter-without-state.md) had been undone, because it blocked a correct declaration for good. `--accept-data-loss` now selects the earlier check.

**Cost and limits.** A declaration waits for the other voters, or needs the flag. Requiring that space for `healthy` too failed `FullDiskTest`: such a replica still replicates. Nodes before release 0.5.0 report neither damage nor lag. An old copy of a whole data directory cannot be detected, nor can damage that follows the declaration.

**Test.** `ClusterMembershipTest.voterThatHasLostItsLogCountsOnlyAfterItHasCaughtUp`, and every state in `LostNodeCheckTest` and `VoterStateTest`.
