# A node counted as a member, or as lost, without proof

**Cause.** An empty or old disk could found a cluster or vote, and two declarations of loss could together take a majority.

**Invariant.** A replica [votes](../restart-rule.md) only if it has forgotten nothing. A wiped member [can only join](../cluster-identity.md), and a lost node can return until its removal commits. Declarations, stop permits and `healthy` count a voter only by its `VoterState`.

**Tests.** `RestartModelTest`, `SimulationTest`, `ClusterInitializationTest`, `VoterStateTest` and `LostNodeCheckTest`.

## Related bugs

- [A burst of stream type declarations made replicas diverge](../bugs/catalog-overflow-diverges-replicas.md)
- [Two concurrent `cluster remove --lost` took a majority](../bugs/concurrent-lost-declarations.md)
- [A copy of a local cluster ran on the original directory](../bugs/copied-local-cluster.md)
- [The first of two lost nodes was declared, but not removed](../bugs/declared-node-is-not-removed.md)
- [A divergent replica serves until the daily scrub](../bugs/divergent-replica-serves.md)
- [A group stayed down in three fault runs](../bugs/group-stays-down-in-fault-runs.md)
- [A group whose members had all lost their data started empty](../bugs/group-without-logs-starts-empty.md)
- [`cluster init` started a second cluster on a wiped seed without replicas](../bugs/init-on-seed-without-replicas.md)
- [`cluster init` on a wiped seed started a second cluster](../bugs/init-starts-second-cluster.md)
- [A node's locale changed replicated state](../bugs/locale-diverges-metadata.md)
- [`cluster remove --lost` counted a replaced disk as a voter](../bugs/lost-node-beside-replaced-disk.md)
- [`cluster remove --lost` and `permit-stop` counted voters without evidence](../bugs/voters-counted-without-evidence.md)
- [`cluster remove --lost` counted a voter without state](../bugs/lost-node-beside-voter-without-state.md)
- [`cluster remove --lost` took a moving group's majority](../bugs/lost-node-during-move.md)
- [A repeated `cluster remove ADDRESS` failed](../bugs/repeated-remove-by-address.md)
