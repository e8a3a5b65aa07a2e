package io.pinlog.core.placement;

import io.pinlog.api.Protocol;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.LeadershipReport;
import io.pinlog.api.v1.LedPartitionLoad;
import io.pinlog.core.replica.ReplicaStatus;
import java.util.List;
import java.util.Map;

/**
 * What one node knows when it decides about leadership. Its size does not depend on the cluster's.
 *
 * @param eligible whether it has a worker and a fast disk, and is neither stopping nor draining
 * @param delayMillis how long its requests, or its committed entries, currently wait
 * @param groups the groups of its replicas
 * @param peers the last report of each connected peer, by node ID
 */
public record NodeObservation(
    long nodeId,
    boolean eligible,
    long delayMillis,
    List<HostedGroup> groups,
    Map<Long, LeadershipReport> peers) {
  /** The rate of a replica that has not yet been healthy under a leader for a whole sample. */
  public static final long UNKNOWN_RATE = -1;

  private static final long MIN_BUSY_ENTRIES_PER_SECOND = 5;

  /**
   * One local replica.
   *
   * @param entriesPerSecond the growth of its log, or {@link #UNKNOWN_RATE}
   * @param bytesPerSecond the commands that it accepts as the leader
   */
  public record HostedGroup(
      GroupInfo info, ReplicaStatus status, long entriesPerSecond, long bytesPerSecond) {
    public int getId() {
      return info.getGroupId();
    }

    long getPreferredId() {
      return info.getReplicaNodeIds(0);
    }

    boolean isPartition() {
      return getId() != Protocol.METADATA_GROUP_ID;
    }

    boolean isBusy() {
      return isPartition()
          && (entriesPerSecond == UNKNOWN_RATE || entriesPerSecond >= MIN_BUSY_ENTRIES_PER_SECOND);
    }
  }

  LeadershipReport getReport(long peerId) {
    return peers.getOrDefault(peerId, LeadershipReport.getDefaultInstance());
  }

  /** Returns whether the peer is eligible and has finished its warm-up. */
  boolean isWarm(long peerId) {
    return switch (getReport(peerId).getState()) {
      case LEADERSHIP_READY, LEADERSHIP_BUSY, LEADERSHIP_SATURATED -> true;
      default -> false;
    };
  }

  /** Returns the bytes per second that the group's leader reports, if that is a peer. */
  long getReportedLoad(HostedGroup group) {
    return getReport(group.status().leaderId()).getLedPartitionsList().stream()
        .filter(partition -> partition.getGroupId() == group.getId())
        .mapToLong(LedPartitionLoad::getBytesPerSecond)
        .sum();
  }

  List<HostedGroup> listLedGroups() {
    return groups.stream().filter(group -> group.status().isLeader()).toList();
  }
}
