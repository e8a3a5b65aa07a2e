package io.pinlog.core.placement;

import io.pinlog.core.placement.NodeObservation.HostedGroup;
import io.pinlog.core.replica.ReplicaStatus;
import java.util.List;
import java.util.LongSummaryStatistics;

/** Decides whether a node with a new worker compiles the code of a leader before it leads. */
public final class WarmUpPolicy {
  /** Cold code serves a lower rate, summed over a node's partitions, without a backlog. */
  static final long MIN_ENTRIES_PER_SECOND = 50;

  /** What becomes of a warm-up that has not finished. */
  public enum Action {
    WAIT,
    RUN,
    CANCEL
  }

  private WarmUpPolicy() {}

  public static Action decideAction(NodeObservation node, boolean running) {
    List<HostedGroup> partitions =
        node.groups().stream()
            .filter(group -> group.isPartition() && group.status().leaderId() != 0)
            .toList();
    if (!node.eligible()) {
      return Action.WAIT;
    } else if (partitions.stream().anyMatch(partition -> needsNode(partition.status(), node))) {
      return Action.CANCEL;
    } else if (running) {
      return Action.RUN;
    }
    // Voters catch up first, because that restores redundancy.
    LongSummaryStatistics rates = new LongSummaryStatistics();
    // A new node gets its replicas a few at a time, and will host about as many as its peers.
    int expectedCount = partitions.size();
    for (HostedGroup partition : partitions) {
      if (partition.entriesPerSecond() != NodeObservation.UNKNOWN_RATE) {
        rates.accept(partition.entriesPerSecond());
        expectedCount =
            Math.max(
                expectedCount,
                partition.info().getReplicaNodeIdsCount()
                    * node.getLeaderReport(partition).getLedPartitionsCount());
      } else if (partition.status().configuration().isVoter(node.nodeId())) {
        return Action.WAIT;
      }
    }
    if (rates.getCount() == 0) {
      return Action.WAIT;
    }
    return rates.getAverage() * expectedCount >= MIN_ENTRIES_PER_SECOND
        ? Action.RUN
        : Action.CANCEL;
  }

  /** Returns the load of the node's preferred partitions, and at least that of any one it hosts. */
  public static long estimateBytesPerSecond(NodeObservation node) {
    long preferredLoad = 0;
    long maxLoad = 0;
    for (HostedGroup group : node.groups()) {
      long load = node.getReportedLoad(group);
      preferredLoad += group.getPreferredId() == node.nodeId() ? load : 0;
      maxLoad = Math.max(maxLoad, load);
    }
    return Math.max(preferredLoad, maxLoad);
  }

  /**
   * Returns whether the node leads the partition, or no warm peer can, as after a power failure. A
   * replica that is still being copied knows no voters.
   */
  private static boolean needsNode(ReplicaStatus partition, NodeObservation node) {
    return partition.isLeader()
        || (node.peers().containsKey(partition.leaderId())
            && partition.configuration().isVoter(node.nodeId())
            && partition.configuration().voters().stream().noneMatch(node::isWarm));
  }
}
