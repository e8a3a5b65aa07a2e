package io.pinlog.core.placement;

import io.pinlog.api.Protocol;
import io.pinlog.api.v1.Degradation;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.LeadershipReport;
import io.pinlog.api.v1.LeadershipState;
import io.pinlog.api.v1.LedPartitionLoad;
import io.pinlog.api.v1.PartitionOffer;
import io.pinlog.core.replica.ReplicaStatus;
import java.util.List;
import java.util.Map;

/**
 * What one node knows when it decides about leadership. Its size does not depend on the cluster's.
 *
 * @param canServe whether it has a worker and a fast disk
 * @param eligible whether it can serve, and is neither stopping nor draining
 * @param delayMillis how long its requests, or its committed entries, currently wait
 * @param cpuPercent the recent use of its cores
 * @param stolenPercent the part of that use which the hypervisor has withheld
 * @param groups the groups of its replicas
 * @param peers the last report of each connected peer, by node ID
 * @param roundTripsMs the last round trip of a heartbeat, by node ID
 */
public record NodeObservation(
    long nodeId,
    boolean canServe,
    boolean eligible,
    long delayMillis,
    int cpuPercent,
    int stolenPercent,
    List<HostedGroup> groups,
    Map<Long, LeadershipReport> peers,
    Map<Long, Long> roundTripsMs) {
  /** The rate of a replica that has not yet been healthy under a leader for a whole sample. */
  public static final long UNKNOWN_RATE = -1;

  private static final long MIN_BUSY_ENTRIES_PER_SECOND = 5;

  /** A saturated leader commits few entries, but large ones. */
  private static final long MIN_BUSY_BYTES_PER_SECOND = 16 << 10;

  /**
   * One local replica.
   *
   * @param entriesPerSecond the growth of its log, or {@link #UNKNOWN_RATE}
   * @param bytesPerSecond the commands that it accepts as the leader
   * @param standbyLagMs the age of the newest changes that its standby has replayed completely
   */
  public record HostedGroup(
      GroupInfo info,
      ReplicaStatus status,
      long entriesPerSecond,
      long bytesPerSecond,
      long standbyLagMs) {
    public int getId() {
      return info.getGroupId();
    }

    long getPreferredId() {
      return info.getReplicaNodeIds(0);
    }

    /** Returns the learners that the group is moving to. */
    List<Long> listLearnerIds() {
      return status.configuration().learners().stream()
          .filter(info.getReplicaNodeIdsList()::contains)
          .toList();
    }

    boolean isPartition() {
      return getId() != Protocol.METADATA_GROUP_ID;
    }

    /** A transfer during a split would leave the child leaderless until its election timeout. */
    boolean isMovable() {
      return status.leaderReady() && !PartitionSplits.isSplitting(info);
    }

    boolean isBusy() {
      return isPartition()
          && (entriesPerSecond == UNKNOWN_RATE
              || entriesPerSecond >= MIN_BUSY_ENTRIES_PER_SECOND
              || bytesPerSecond >= MIN_BUSY_BYTES_PER_SECOND);
    }
  }

  NodeObservation withoutEligibility(boolean keepsServing) {
    return new NodeObservation(
        nodeId,
        canServe && keepsServing,
        false,
        delayMillis,
        cpuPercent,
        stolenPercent,
        groups,
        peers,
        roundTripsMs);
  }

  /** Returns the other nodes that this node's groups are moving to. */
  public List<Long> listLearnerIds() {
    return groups.stream()
        .flatMap(group -> group.listLearnerIds().stream())
        .filter(id -> id != nodeId)
        .distinct()
        .toList();
  }

  /** Returns whether the voter has a connection to each node that the group is moving to. */
  boolean reachesLearners(HostedGroup group, long voterId) {
    return (voterId == nodeId ? peers.keySet() : getReport(voterId).getConnectedLearnerIdsList())
        .containsAll(group.listLearnerIds());
  }

  LeadershipReport getReport(long peerId) {
    return peers.getOrDefault(peerId, LeadershipReport.getDefaultInstance());
  }

  /** A release before 0.5.0 does not say so for a peer that is stopping or draining. */
  boolean canPeerServe(long peerId) {
    LeadershipReport report = getReport(peerId);
    return report.hasCanServe()
        ? report.getCanServe()
        : isWarm(peerId)
            || report.getState() == LeadershipState.LEADERSHIP_WARMING_UP
            || report.getDegradation() != Degradation.DEGRADATION_NONE;
  }

  /** Returns whether the peer is eligible and has finished its warm-up. */
  boolean isWarm(long peerId) {
    return isWarm(getReport(peerId).getState());
  }

  static boolean isWarm(LeadershipState state) {
    return switch (state) {
      case LEADERSHIP_READY, LEADERSHIP_BUSY, LEADERSHIP_SATURATED -> true;
      default -> false;
    };
  }

  List<LeadershipReport> listWarmPeers() {
    return peers.values().stream().filter(peer -> isWarm(peer.getState())).toList();
  }

  /** Otherwise the whole cluster is short of CPU time, and moves would only add to its load. */
  boolean hasMostlyUndelayedPeers() {
    List<LeadershipReport> warmPeers = listWarmPeers();
    long undelayedCount =
        warmPeers.stream()
            .filter(peer -> peer.getState() == LeadershipState.LEADERSHIP_READY)
            .count();
    return undelayedCount >= 2 && 2 * undelayedCount > warmPeers.size();
  }

  LeadershipReport getLeaderReport(HostedGroup group) {
    return getReport(group.status().leaderId());
  }

  /** Like {@link HostedGroup#isBusy} for a follower, which accepts no commands itself. */
  boolean isFollowedGroupBusy(HostedGroup group) {
    return group.isBusy() || getReportedLoad(group) >= MIN_BUSY_BYTES_PER_SECOND;
  }

  boolean isLeaderOverloaded(HostedGroup group) {
    return getLeaderReport(group).getDelayMs() >= LeadershipPolicy.OVERLOAD_DELAY_MS;
  }

  /** Returns the bytes per second that the group's leader reports, if that is a peer. */
  long getReportedLoad(HostedGroup group) {
    return findPartition(getLeaderReport(group), group.getId()).getBytesPerSecond();
  }

  /** Returns what the group's leader offers to this node, unless its replica is moving away. */
  PartitionOffer getOffer(HostedGroup group) {
    return group.info().getReplicaNodeIdsList().contains(nodeId)
        ? findPartition(getLeaderReport(group), group.getId()).getOffer()
        : PartitionOffer.OFFER_NONE;
  }

  /** Returns the group's warm voters, other than this node, whose replicas are not moving away. */
  List<Long> listTargetIds(HostedGroup group) {
    return group.status().configuration().voters().stream()
        .filter(this::isWarm)
        .filter(group.info().getReplicaNodeIdsList()::contains)
        .toList();
  }

  /** Returns the default instance if {@code leader} does not report the group. */
  public static LedPartitionLoad findPartition(LeadershipReport leader, int groupId) {
    for (LedPartitionLoad partition : leader.getLedPartitionsList()) {
      if (partition.getGroupId() == groupId) {
        return partition;
      }
    }
    return LedPartitionLoad.getDefaultInstance();
  }

  long sumLedLoads() {
    return listLedGroups().stream()
        .filter(HostedGroup::isPartition)
        .mapToLong(group -> LeaderLoads.computeLoad(group.bytesPerSecond()))
        .sum();
  }

  /** Includes the partitions that the node follows. */
  long sumHostedLoads() {
    return groups.stream()
        .filter(HostedGroup::isPartition)
        .mapToLong(
            group -> group.status().isLeader() ? group.bytesPerSecond() : getReportedLoad(group))
        .map(LeaderLoads::computeLoad)
        .sum();
  }

  List<HostedGroup> listLedGroups() {
    return groups.stream().filter(group -> group.status().isLeader()).toList();
  }
}
