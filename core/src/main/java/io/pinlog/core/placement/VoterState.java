package io.pinlog.core.placement;

import io.pinlog.api.v1.NodeStatus;
import io.pinlog.api.v1.ReplicaReport;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What the nodes' statuses prove about one voter of a group, from worst to best. A declaration of
 * loss, a stop permit and the group's health count voters only by this state.
 */
public enum VoterState {
  UNREACHABLE("is down"),
  NO_DATA("has no data of this group"),
  LOG_DAMAGED("has lost log entries of this group, and has not caught up"),
  WRITE_BLOCKED("cannot write to its disk"),
  RECOVERING("is recovering or without a leader"),
  LAGGING("has not stored the latest entries"),
  /** It writes to its reserve, but its group refuses new data without a majority that has space. */
  DISK_FULL("has a full disk"),
  HEALTHY("is healthy");

  private final String description;

  VoterState(String description) {
    this.description = description;
  }

  /** Returns the predicate of a sentence about the voter's node. */
  public String getDescription() {
    return description;
  }

  /** Returns whether the voter can write, and knows of no entry that it has lost. */
  public boolean isIntact() {
    return compareTo(RECOVERING) >= 0;
  }

  /** Returns whether the voter is intact, and replicates the leader's latest entries. */
  boolean isCurrent() {
    return compareTo(DISK_FULL) >= 0;
  }

  /** The statuses of some nodes, indexed by group and node. Immutable. */
  public static final class Observations {
    private final Map<Long, NodeStatus> statusesByNodeId = new HashMap<>();
    private final Map<Integer, Map<Long, ReplicaReport>> reportsByGroupId = new HashMap<>();

    /** {@code statuses} may include those of unreachable nodes. */
    public Observations(List<NodeStatus> statuses) {
      for (NodeStatus status : statuses) {
        long nodeId = status.getNode().getNodeId();
        statusesByNodeId.put(nodeId, status);
        for (ReplicaReport report : status.getReplicasList()) {
          reportsByGroupId
              .computeIfAbsent(report.getGroupId(), _ -> new HashMap<>())
              .put(nodeId, report);
        }
      }
    }

    /** Returns the group's reports by node ID. */
    Map<Long, ReplicaReport> getReports(int groupId) {
      return reportsByGroupId.getOrDefault(groupId, Map.of());
    }

    /**
     * A deposed leader may still report that it is serving, in a lower term. An empty replica, such
     * as the target of a move, can have the highest term, but knows nothing else of the group.
     */
    Optional<ReplicaReport> findLatestReport(int groupId) {
      return getReports(groupId).values().stream()
          .max(
              Comparator.comparing((ReplicaReport report) -> report.getVoterNodeIdsCount() > 0)
                  .thenComparingLong(ReplicaReport::getTerm)
                  .thenComparing(ReplicaReport::getServing)
                  .thenComparingLong(ReplicaReport::getCommitIndex));
    }

    public VoterState getState(int groupId, long nodeId) {
      NodeStatus status = statusesByNodeId.getOrDefault(nodeId, NodeStatus.getDefaultInstance());
      ReplicaReport report = getReports(groupId).get(nodeId);
      if (report == null) {
        return status.getReachable() ? NO_DATA : UNREACHABLE;
      } else if (report.getVoterNodeIdsCount() == 0) {
        return NO_DATA;
      } else if (report.getLogDamaged()) {
        return LOG_DAMAGED;
      } else if (status.getDisk().getWriteBlocked()) {
        return WRITE_BLOCKED;
      } else if (report.getRecovering()
          || (report.getLeaderNodeId() == 0 && !report.getServing())) {
        return RECOVERING;
      } else if (findLatestReport(groupId).orElseThrow().getLaggingNodeIdsList().contains(nodeId)) {
        return LAGGING;
      }
      return status.getDisk().getFull() ? DISK_FULL : HEALTHY;
    }
  }
}
