package io.pinlog.server.cluster;

import com.google.common.util.concurrent.Uninterruptibles;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.PeerHeartbeat;
import io.pinlog.core.placement.InitialPlacement;
import io.pinlog.core.placement.LeaderBalancer;
import io.pinlog.core.placement.LeaderSuccessors;
import io.pinlog.core.placement.PartitionSplits;
import io.pinlog.core.replica.ReplicaStatus;
import io.pinlog.server.transport.PeerTransport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Moves each group's leadership to its preferred leader, and away from a node that stops. */
final class LeadershipManager {
  private static final long MIN_BACKLOG_AGE_MILLIS = 300;
  private static final long BACKLOG_EXPIRY_MILLIS = 1_000;
  private static final long OVERLOAD_MILLIS = 1_000;

  /** At a lower rate per group, cold code causes a backlog, which a transfer would only prolong. */
  private static final long MIN_OVERLOAD_COMMANDS_PER_SECOND = 1_000;

  private static final long COLD_START_MILLIS = 30_000;

  /** Lets the preferred leaders win after a power failure, which spreads the backlog evenly. */
  private static final long START_ELECTION_DELAY_MILLIS = 2_000;

  /** A worker notices a first partition within 2 s, and then loads and exercises its releases. */
  private static final long WARM_UP_MILLIS = 5_000;

  private static final Duration RETURN_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration HANDOFF_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration HANDOFF_POLL_INTERVAL = Duration.ofMillis(5);

  private final Membership membership;
  private final GroupTable groups;
  private final PeerTransport transport;
  private final GroupLoadSampler load;
  private final LeaderBalancer balancer = new LeaderBalancer();
  private long startMillis = Long.MAX_VALUE;
  private long plannedMapVersion;
  private Map<Integer, Long> successorIds = Map.of();
  private long backlogExpiryMillis = Long.MIN_VALUE;
  private volatile LongSupplier backlogAgeMillis = () -> 0;
  private long workerBacklogMillis;
  private volatile long backlogMillis;
  private long warmUpEndMillis = Long.MIN_VALUE;
  private volatile boolean warmingUp;

  LeadershipManager(Membership membership, GroupTable groups, PeerTransport transport) {
    this.membership = membership;
    this.groups = groups;
    this.transport = transport;
    this.load = new GroupLoadSampler(groups, membership.getNodeId());
  }

  void setBacklogAgeSupplier(LongSupplier ageMillis) {
    backlogAgeMillis = ageMillis;
  }

  long getBacklogMillis() {
    return backlogMillis;
  }

  /**
   * Returns whether the node has just started and is already behind. After a power failure, the
   * first worker to attach would otherwise get the groups of all slower nodes.
   */
  boolean hasColdBacklog(long nowMillis) {
    return nowMillis - startMillis < COLD_START_MILLIS
        && backlogAgeMillis.getAsLong() >= MIN_BACKLOG_AGE_MILLIS;
  }

  boolean isWarmingUp() {
    return warmingUp;
  }

  /** Returns whether a planned transfer of {@code group} to the peer must wait. */
  boolean isPeerWarmingUp(GroupInfo group, long peerId) {
    return group.getGroupId() != Protocol.METADATA_GROUP_ID
        && getHeartbeat(transport.getHeartbeats(), peerId).getWarmingUp();
  }

  /** Runs on the event loop. */
  void balanceLeaders(long nowMillis) {
    startMillis = Math.min(startMillis, nowMillis);
    load.sampleGroups(nowMillis);
    updateWarmUp(nowMillis);
    updateSuccessors();
    updateBacklog(nowMillis);
    Map<Long, PeerHeartbeat> heartbeats = transport.getHeartbeats();
    for (GroupInfo group : membership.getHostedGroups()) {
      GroupRuntime runtime = groups.findGroup(group.getGroupId());
      if (runtime == null) {
        continue;
      }
      runtime.getReplica().setPreferredSuccessor(successorIds.getOrDefault(group.getGroupId(), 0L));
      ReplicaStatus status = runtime.getStatus();
      long preferredId = group.getReplicaNodeIds(0);
      // A transfer during a split would leave the child without a leader until its election
      // timeout.
      boolean eligible =
          status.leaderReady()
              && !PartitionSplits.isSplitting(group)
              && status.configuration().isVoter(preferredId)
              && isEligible(heartbeats, preferredId)
              && !isPeerWarmingUp(group, preferredId);
      if (balancer.pollTransfer(
          group.getGroupId(),
          eligible,
          status.caughtUpMembers().contains(preferredId),
          getHeartbeat(heartbeats, preferredId).getBacklogMs()
              > (isOverloaded() ? backlogMillis / 2 : 0),
          eligible
              ? LeaderBalancer.computePacingMillis(
                  computeRank(group), load.getGroupCommandsPerSecond())
              : 0,
          nowMillis)) {
        runtime.getReplica().transferLeadership(preferredId);
      } else if (status.leaderId() == 0
          && (status.term() == 0 || status.recovering())
          && status.configuration().isVoter(preferredId)) {
        if (preferredId == membership.getNodeId()) {
          runtime.getReplica().startElection();
        } else if (nowMillis - startMillis < START_ELECTION_DELAY_MILLIS) {
          runtime.getReplica().postponeElection();
        }
      }
    }
  }

  /** Blocks until every led group that has a possible successor has another leader. */
  void handOffLeadership() {
    // In a rolling restart, a peer that has only just become ready would get all these groups at
    // once.
    waitWhile(
        () -> membership.getHostedGroups().stream().anyMatch(this::isReturningToPeer),
        RETURN_TIMEOUT);
    List<GroupRuntime> ledGroups =
        groups.getGroups().stream().filter(GroupRuntime::isLeader).toList();
    membership.markStopping();
    waitWhile(
        () -> ledGroups.stream().anyMatch(group -> isHandoffPending(group.getStatus())),
        HANDOFF_TIMEOUT);
  }

  /** Returns whether the leadership of {@code group} is about to move to its preferred leader. */
  boolean isReturningToPeer(GroupInfo group) {
    GroupRuntime runtime = groups.findGroup(group.getGroupId());
    if (runtime == null) {
      return false;
    }
    ReplicaStatus status = runtime.getStatus();
    long preferredId = group.getReplicaNodeIds(0);
    return status.leaderId() != 0
        && status.leaderId() != preferredId
        && status.configuration().isVoter(preferredId)
        && isEligible(transport.getHeartbeats(), preferredId);
  }

  private static void waitWhile(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (condition.getAsBoolean() && System.nanoTime() - deadlineNanos < 0) {
      Uninterruptibles.sleepUninterruptibly(HANDOFF_POLL_INTERVAL);
    }
  }

  /** A node of the first map has its partitions before any release exists. */
  private void updateWarmUp(long nowMillis) {
    if (membership.getMap().getVersion() > InitialPlacement.MAP_VERSION
        && groups.getGroups().stream()
            .noneMatch(
                group ->
                    group.getGroupId() != Protocol.METADATA_GROUP_ID
                        && group.getStatus().configuration().isMember(membership.getNodeId()))) {
      warmUpEndMillis = nowMillis + WARM_UP_MILLIS;
    }
    warmingUp = nowMillis < warmUpEndMillis;
  }

  /** A node that is catching up in any group has no CPU time to lead another. */
  private void updateBacklog(long nowMillis) {
    long ageMillis = backlogAgeMillis.getAsLong();
    if (ageMillis >= MIN_BACKLOG_AGE_MILLIS) {
      workerBacklogMillis = ageMillis;
      backlogExpiryMillis = nowMillis + BACKLOG_EXPIRY_MILLIS;
    } else if (nowMillis >= backlogExpiryMillis) {
      workerBacklogMillis = 0;
    }
    backlogMillis = Math.max(workerBacklogMillis, load.isApplyLagging() ? OVERLOAD_MILLIS : 0);
  }

  /** An overloaded node needs its peer's capacity even while that peer has a smaller backlog. */
  private boolean isOverloaded() {
    return workerBacklogMillis >= OVERLOAD_MILLIS
        && load.getGroupCommandsPerSecond() >= MIN_OVERLOAD_COMMANDS_PER_SECOND;
  }

  private void updateSuccessors() {
    ClusterMap map = membership.getMap();
    if (map.getVersion() != plannedMapVersion) {
      plannedMapVersion = map.getVersion();
      successorIds = LeaderSuccessors.planSuccessors(map);
    }
  }

  /**
   * A hot group returns after the others, whose load has by then warmed the node's code. If this
   * node cannot keep up, the first group returns at once.
   */
  private long computeRank(GroupInfo group) {
    List<GroupInfo> partitions =
        membership.getMap().getGroupsList().stream()
            .filter(
                other ->
                    other.getGroupId() != Protocol.METADATA_GROUP_ID
                        && other.getReplicaNodeIds(0) == group.getReplicaNodeIds(0))
            .toList();
    long rank =
        partitions.stream().filter(other -> other.getGroupId() <= group.getGroupId()).count();
    if (isOverloaded()) {
      return Math.max(0, rank - 1);
    }
    return load.isHot(group.getGroupId()) ? rank + partitions.size() : rank;
  }

  private boolean isHandoffPending(ReplicaStatus status) {
    Map<Long, PeerHeartbeat> heartbeats = transport.getHeartbeats();
    List<Long> voterIds = status.configuration().voters();
    return (status.isLeader() || status.leaderId() == 0)
        && voterIds.stream().anyMatch(id -> isEligible(heartbeats, id))
        && voterIds.stream().filter(heartbeats::containsKey).count() > voterIds.size() / 2;
  }

  private static boolean isEligible(Map<Long, PeerHeartbeat> heartbeats, long peerId) {
    return getHeartbeat(heartbeats, peerId).getLeadershipEligible();
  }

  private static PeerHeartbeat getHeartbeat(Map<Long, PeerHeartbeat> heartbeats, long peerId) {
    return heartbeats.getOrDefault(peerId, PeerHeartbeat.getDefaultInstance());
  }
}
