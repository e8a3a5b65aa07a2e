# Review of two exceptions around empty replicas

A model that had written neither change reviewed both.

## Bootstrapping an initial member again

The restart rule says that a replica without state never votes. The server departs from it: while
its map shows that a group has never moved, an initial member without state is
[bootstrapped again](cluster-membership.md) and votes as recovering.

**Verdict: safe.** The new replica has term 0, an empty log and the initial configuration. That is
the same node's disk just after initialization, so each schedule is also a schedule with a restored
disk, which the rule already tolerates. The danger is a replica that is empty *without* being
damaged, since it would not count toward the tolerated minority. Three facts exclude that:

- A replica is deleted only because of a map that no longer assigns it, and `Membership` writes both
  copies of the node file before a map becomes visible.
- `ReplicaAssignment` is the only code that changes a replica set, and it raises the placement
  version each time. A group that moves back therefore still counts as moved.
- A single voter refuses to start without its log.

The cost lies outside P1. If *every* member loses its log and stores but keeps its node file, an
unmoved group starts again empty, where the strict rule would stay unavailable.

**The simulator did not cover it.** No fault removed both the log and the stores. And it took "has
moved" from the true history, while a node takes it from its own map, so the riskiest case never
ran: bootstrapping into a configuration that has since changed. A simulated disk now holds the
node's map, the fault `LOG_AND_STATE_LOSS` exists, the fixed seeds must reach both kinds of
bootstrap, and `RestartRuleTest` scripts both. Seeds 1 to 15,000 pass, with 15,583 bootstraps in an
unmoved group and 210 under an outdated map.

## The simulated operator declares an empty voter lost

Three seeds failed the liveness check. The operator was then changed to wipe, and declare lost, a
voter that a restore or a deleted store had left empty.

**Verdict: the old test was wrong, but its replacement was too lenient.** A voter restored to before
it joined cannot be told from one that deleted its replica, and letting that vote loses data
(`deletedReplicaDoesNotVoteInAnObsoleteConfiguration`). No correct system could pass the old test.
The safety checks, timeouts and seeds were unchanged.

However, one flag per node excused emptiness in every group after any restore or deleted store. A
replica that loses only its store must keep its log and its vote, and a bug there would have been
repaired by the operator unnoticed. The excuse is now per group, and needs a restored disk without
that group's state, or a deleted store together with a corrupted log. `PeerFailureTest` had set the
flag for every kind of damage, and passes without it.

**The real node did not tell the operator what to do.** The group waited and the status named the
node, as simulated. But that node reported "is copying from its leader" while no leader existed, and
`remove --lost` answered "remove it without --lost", which needs the missing quorum. Both messages
now say to stop the node and then declare it lost, and `ClusterMembershipTest` follows them.

## Found on the way: a copy of a single voter

Start one node, copy its disk, grow to three, and restore the copy while the node cannot reach its
peers. Its configuration has one voter, so it is "all voters", elects itself and commits. A scripted
simulation violates `LOG_AGREEMENT`, although only one of three disks is old. When the leader's
heartbeat arrived first, the node caught up normally.

Nothing on that disk shows that the cluster has grown, and a single node must be able to restart
alone, so no local rule prevents this. We first made it a condition of P1, but that leaves safety to
the operator. A cluster of one node now refuses joins. Two nodes may grow, since a copy of either
needs the other's vote. The random simulation never grows a group, which is why it missed this.
