package io.pinlog.simulator.cluster;

import io.pinlog.api.Splits;
import io.pinlog.api.v1.SplitOrigin;
import io.pinlog.core.placement.PartitionSplits;
import io.pinlog.core.replica.ReplicaEvent;
import io.pinlog.core.replica.ReplicaEvent.Kind;
import io.pinlog.core.replica.ReplicaStatus;
import io.pinlog.simulator.kernel.Invariant;
import java.util.List;

/** Checks {@link Invariant#SPLIT_SAFETY} for one process. */
final class SplitChecker {
  private final Cluster cluster;
  private final Node node;

  /** An earlier process of the node may have voted in these. */
  private final List<GroupHistory> olderGroups;

  SplitChecker(Cluster cluster, Node node) {
    this.cluster = cluster;
    this.node = node;
    olderGroups = List.copyOf(cluster.groups);
  }

  void checkStatus(GroupHistory group, ReplicaStatus status) {
    if (status.appliedIndex() > 0) {
      group.stateHolderIds.add(node.nodeId);
    }
    Invariant.SPLIT_SAFETY.checkCondition(
        status.recovering()
            || !group.isChild()
            || !olderGroups.contains(group)
            || status.appliedIndex() > group.getOrigin().index(),
        () -> "node " + node.nodeId + " is healthy without a Recovered entry: " + status);
  }

  void checkEvent(ReplicaEvent event) {
    if (event.kind() == Kind.CHILD_CREATED || event.kind() == Kind.IMPORT_COMPLETED) {
      cluster.getGroup(event.groupId()).stateHolderIds.add(node.nodeId);
    }
    NodeProcess.LocalReplica local = node.findReplica(event.groupId());
    if (event.kind() == Kind.IMPORT_COMPLETED && local != null) {
      local.stateMachine().getDelegate().findLastSplit().ifPresent(this::checkSplitComplete);
    }
  }

  private void checkSplitComplete(SplitOrigin split) {
    GroupHistory child = cluster.getGroup(Splits.computeChildId(split.getChildSlots()));
    int voterCount =
        Math.min(split.getVoterNodeIdsCount(), child.getConfiguration().voters().size());
    Invariant.SPLIT_SAFETY.checkCondition(
        PartitionSplits.isComplete(cluster.splits.getMap(), split)
            && 2 * child.stateHolderIds.size() > voterCount,
        () ->
            "node %d dropped the slots of group %d before its split was complete; nodes %s have had its state"
                .formatted(node.nodeId, child.groupId, child.stateHolderIds));
  }
}
