package io.pinlog.core.placement;

import static io.pinlog.api.v1.PartitionOffer.OFFER_NONE;
import static io.pinlog.api.v1.PartitionOffer.OFFER_REQUIRED;
import static io.pinlog.core.placement.LeadershipPolicy.MAX_CPU_PERCENT;
import static io.pinlog.core.placement.LeadershipPolicy.MAX_READY_DELAY_MS;
import static io.pinlog.core.placement.LeadershipPolicy.OBSERVATION_MS;
import static io.pinlog.core.placement.LeadershipPolicy.OVERLOAD_DELAY_MS;

import io.pinlog.api.v1.LeadershipReport;
import io.pinlog.api.v1.LeadershipState;
import io.pinlog.core.placement.NodeObservation.HostedGroup;
import io.pinlog.core.replica.ReplicaStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The target's half of the {@link LeadershipPolicy}: it runs standbys, and requests one busy
 * partition at a time, however many peers lead them.
 */
final class PartitionRequests {
  /** A standby pauses for 200 ms between rounds, so it must be idle for half of the time. */
  static final long MAX_STANDBY_LAG_MS = 600;

  /** An optional move that has not happened after this time is tried again later. */
  static final long TRIAL_TIMEOUT_MS = 15_000;

  /** After a pause or a network partition, the node must first catch up, and its peers drain. */
  private static final long LOSS_DELAY_MS = 5_000;

  /**
   * Until the backlog that moved with a shed partition has drained, no rate or delay is typical.
   */
  private static final long SHEDDING_DELAY_MS = 30_000;

  /** Nodes that share a machine sample the same CPU use at different times. */
  private static final int CPU_TOLERANCE_PERCENT = 5;

  /** Lets a follower with spare CPU time take a required offer first. */
  private static final long BUSY_OBSERVATION_MS = 2_500;

  /**
   * A cold node takes back all of its busy partitions in no less than about this time. A
   * partition's cost shows only after seconds, once its tasks are due and handler processes have
   * started.
   */
  private static final long COLD_RETURN_MS = 15_000;

  private static final long MAX_COLD_OBSERVATION_MS = 5_000;

  private static final long MAX_TRIAL_BACKOFF_MS = 5 * 60_000;

  /** The first steps of many light partitions together overload a new leader like a busy one. */
  private static final int LIGHT_BATCH_SIZE = 4;

  private static final long LIGHT_BATCH_INTERVAL_MS = 250;

  /** Longer than a takeover or a rolling restart keeps the peers' cores busy. */
  private static final long BUSIER_RETENTION_MS = 10 * 60_000;

  private record Trial(int groupId, long startMs) {}

  private final CpuDemand cpu;
  private final SlowMachineDetector machine;
  private final MoveBackoff trialBackoff = new MoveBackoff(OBSERVATION_MS, MAX_TRIAL_BACKOFF_MS);
  // The candidates whose trials have timed out, the most recent last.
  private final List<Integer> failedGroupIds = new ArrayList<>();
  private final Map<Integer, Long> passingSinceMs = new HashMap<>();
  private List<Integer> standbyGroupIds = List.of();
  private final Set<Integer> requestedLightIds = new TreeSet<>();
  private long nextLightBatchMs;
  private long busierStartMs;
  private long busierExpiryMs;
  private boolean recentlyBusier;
  private long nextTrialMs;
  private long nextRequestMs;
  private @Nullable Trial trial;

  PartitionRequests(CpuDemand cpu, SlowMachineDetector machine, long nowMs) {
    this.cpu = cpu;
    this.machine = machine;
    nextTrialMs = nowMs;
    nextRequestMs = nowMs;
    nextLightBatchMs = nowMs;
    busierStartMs = nowMs;
    busierExpiryMs = nowMs;
  }

  void recordShedding(long nowMs) {
    nextRequestMs = nowMs + SHEDDING_DELAY_MS;
  }

  void recordLoss(long nowMs) {
    nextTrialMs = nowMs + LOSS_DELAY_MS;
    trial = null;
  }

  /** The next request needs measurements that include the new partition's load. */
  void recordGain() {
    passingSinceMs.clear();
  }

  /**
   * Adds the requests to {@code report}, which has the node's state and led partitions. Returns the
   * IDs of the partitions that need a standby.
   */
  List<Integer> requestGroups(NodeObservation node, LeadershipReport.Builder report, long nowMs) {
    compareCpuUse(node, nowMs);
    List<HostedGroup> required = new ArrayList<>();
    List<HostedGroup> optional = new ArrayList<>();
    List<Integer> lightIds = new ArrayList<>();
    for (HostedGroup group : listOfferedGroups(node, report.getState())) {
      if ((nowMs < nextRequestMs || machine.isSlow()) && group.isPartition()) {
        continue;
      }
      if (!group.isPartition()
          || (group.entriesPerSecond() == 0 && node.getReportedLoad(group) == 0)) {
        report.addRequestedGroupIds(group.getId());
      } else if (!node.isFollowedGroupBusy(group)) {
        lightIds.add(group.getId());
      } else if (!wouldSaturateNode(node, group, report)) {
        (node.getOffer(group) == OFFER_REQUIRED ? required : optional).add(group);
      }
    }
    report.addAllRequestedGroupIds(selectLightIds(node, lightIds, nowMs));
    List<HostedGroup> trialGroups =
        updateTrial(node, required.isEmpty() ? optional : List.of(), nowMs);
    List<HostedGroup> followed =
        (required.isEmpty() ? trialGroups : required)
            .stream()
                // A standby must not deepen the node's own backlog.
                .filter(group -> node.delayMillis() < OVERLOAD_DELAY_MS || hasCapacity(node, group))
                .toList();
    standbyGroupIds = listIds(followed);
    selectPassedGroupId(node, followed, nowMs)
        .or(() -> selectUrgentGroupId(node, optional, report.getState()))
        .ifPresent(report::addRequestedGroupIds);
    report.setDefersReturns(
        report.getState() == LeadershipState.LEADERSHIP_SATURATED || !failedGroupIds.isEmpty());
    return standbyGroupIds;
  }

  /** Nodes that share their cores report the same use, and so are never busier than their peers. */
  private void compareCpuUse(NodeObservation node, long nowMs) {
    long idlerCount =
        node.peers().values().stream()
            .filter(
                peer ->
                    peer.getCpuPercent()
                        <= node.cpuPercent() - SlowMachineDetector.BUSIER_CPU_PERCENT)
            .count();
    if (node.cpuPercent() < MAX_CPU_PERCENT || 2 * idlerCount <= node.peers().size()) {
      busierStartMs = nowMs;
    } else if (nowMs - busierStartMs >= BUSY_OBSERVATION_MS) {
      busierExpiryMs = nowMs + BUSIER_RETENTION_MS;
    }
    recentlyBusier = nowMs < busierExpiryMs;
  }

  /** A request stays, so one that its leader does not grant holds up no other. */
  private Set<Integer> selectLightIds(NodeObservation node, List<Integer> lightIds, long nowMs) {
    requestedLightIds.retainAll(Set.copyOf(lightIds));
    if (nowMs >= nextLightBatchMs
        && requestedLightIds.addAll(
            lightIds.stream()
                .filter(id -> !requestedLightIds.contains(id))
                .limit(LIGHT_BATCH_SIZE)
                .toList())) {
      nextLightBatchMs =
          nowMs
              + (node.delayMillis() < MAX_READY_DELAY_MS
                  ? LIGHT_BATCH_INTERVAL_MS
                  : OBSERVATION_MS);
    }
    return requestedLightIds;
  }

  /** Returns the groups that the node may request, the lightest first. */
  private static List<HostedGroup> listOfferedGroups(NodeObservation node, LeadershipState state) {
    return node.groups().stream()
        .filter(
            group -> {
              ReplicaStatus status = group.status();
              return NodeObservation.isWarm(state)
                  && node.peers().containsKey(status.leaderId())
                  && !status.recovering()
                  && status.configuration().isVoter(node.nodeId())
                  && (group.getPreferredId() == node.nodeId()
                      || node.getOffer(group) != OFFER_NONE);
            })
        .sorted(Comparator.comparingLong(node::getReportedLoad))
        .toList();
  }

  /** A preferred leader may have been saturated only while its code was cold. */
  private static boolean wouldSaturateNode(
      NodeObservation node, HostedGroup group, LeadershipReport.Builder report) {
    long load =
        LeaderLoads.sumLoads(report.getLedPartitionsList())
            + LeaderLoads.computeLoad(node.getReportedLoad(group));
    return LeaderLoads.saturatesNode(load, report)
        && !(group.getPreferredId() == node.nodeId() && node.isLeaderOverloaded(group));
  }

  /** Returns the candidate, if any, that the node follows now. */
  private List<HostedGroup> updateTrial(
      NodeObservation node, List<HostedGroup> candidates, long nowMs) {
    List<Integer> candidateIds = listIds(candidates);
    failedGroupIds.retainAll(candidateIds);
    if (trial != null && !candidateIds.contains(trial.groupId())) {
      trial = null;
    } else if (trial != null && nowMs - trial.startMs() >= TRIAL_TIMEOUT_MS) {
      failedGroupIds.removeAll(List.of(trial.groupId()));
      failedGroupIds.add(trial.groupId());
      trialBackoff.recordMove(2, nowMs);
      trial = null;
    }
    if (trial == null && nowMs >= nextTrialMs) {
      trial =
          candidates.stream()
              .filter(
                  group ->
                      !trialBackoff.isActive(nowMs)
                          || node.isLeaderOverloaded(group)
                          || node.getLeaderReport(group).getSlowMachine())
              .map(HostedGroup::getId)
              .min(Comparator.comparingInt(failedGroupIds::indexOf))
              .map(groupId -> new Trial(groupId, nowMs))
              .orElse(null);
    }
    // A standby starts only on a node with capacity, and its own load does not stop it.
    return candidates.stream()
        .filter(group -> trial != null && group.getId() == trial.groupId())
        .filter(group -> standbyGroupIds.contains(group.getId()) || hasCapacity(node, group))
        .toList();
  }

  private Optional<Integer> selectPassedGroupId(
      NodeObservation node, List<HostedGroup> followed, long nowMs) {
    List<Integer> passingIds =
        followed.stream()
            .filter(group -> group.standbyLagMs() < MAX_STANDBY_LAG_MS)
            .filter(group -> hasCapacity(node, group))
            .map(HostedGroup::getId)
            .toList();
    passingSinceMs.keySet().retainAll(passingIds);
    passingIds.forEach(groupId -> passingSinceMs.putIfAbsent(groupId, nowMs));
    return followed.stream()
        .filter(
            group ->
                nowMs - passingSinceMs.getOrDefault(group.getId(), nowMs)
                    >= computeObservationMs(node, group))
        .map(HostedGroup::getId)
        .min(Comparator.naturalOrder());
  }

  /** Returns how long the standby of {@code group} must pass before the node requests it. */
  private long computeObservationMs(NodeObservation node, HostedGroup group) {
    if (!hasCpuTime(node, group)) {
      return BUSY_OBSERVATION_MS;
    } else if (!recentlyBusier
        || node.getOffer(group) != OFFER_NONE
        || node.getLeaderReport(group).getDelayMs() >= MAX_READY_DELAY_MS
        || node.listLedGroups().stream().noneMatch(led -> led.isPartition() && led.isBusy())) {
      return OBSERVATION_MS;
    }
    long preferredCount =
        node.groups().stream()
            .filter(other -> other.isPartition() && other.getPreferredId() == node.nodeId())
            .count();
    return Math.clamp(
        COLD_RETURN_MS / Math.max(1, preferredCount), OBSERVATION_MS, MAX_COLD_OBSERVATION_MS);
  }

  /** A partition whose steps already wait this long gains nothing from waiting for a standby. */
  private static Optional<Integer> selectUrgentGroupId(
      NodeObservation node, List<HostedGroup> candidates, LeadershipState state) {
    return candidates.stream()
        .filter(
            group ->
                state == LeadershipState.LEADERSHIP_READY
                    && (group.getPreferredId() == node.nodeId() || canRelieveLeader(node, group))
                    && node.getLeaderReport(group).getDelayMs() >= LeadershipPolicy.URGENT_DELAY_MS)
        .min(
            Comparator.comparing((HostedGroup group) -> group.getPreferredId() != node.nodeId())
                .thenComparingInt(HostedGroup::getId))
        .map(HostedGroup::getId);
  }

  /** A node takes only one such partition, because it has not shown that it has CPU time for it. */
  private static boolean canRelieveLeader(NodeObservation node, HostedGroup group) {
    return node.listLedGroups().stream().allMatch(led -> led.getPreferredId() == node.nodeId())
        && LeaderLoads.provesFaster(
            node.sumLedLoads(),
            LeaderLoads.sumLoads(node.getLeaderReport(group).getLedPartitionsList()));
  }

  private boolean hasCapacity(NodeObservation node, HostedGroup group) {
    long leaderDelayMs = node.getLeaderReport(group).getDelayMs();
    return node.delayMillis() < Math.max(MAX_READY_DELAY_MS, leaderDelayMs / 2)
        && (hasCpuTime(node, group) || node.getOffer(group) == OFFER_REQUIRED);
  }

  /**
   * As much spare CPU time as the leader has also suffices, so that a saturated cluster becomes
   * balanced. That cannot repeat, because it does not apply to shedding. A node that has recently
   * been far busier than its peers is probably slower, so it relieves only a leader with a delay.
   */
  private boolean hasCpuTime(NodeObservation node, HostedGroup group) {
    boolean balances =
        group.getPreferredId() == node.nodeId()
            && (!recentlyBusier || node.getLeaderReport(group).getDelayMs() >= MAX_READY_DELAY_MS);
    // Background work yields to a partition that has to move, but a return can wait for its end.
    int cpuPercent =
        node.getOffer(group) == OFFER_NONE ? node.cpuPercent() : cpu.getRequiredPercent();
    return cpuPercent < MAX_CPU_PERCENT
        || node.getLeaderReport(group).getSlowMachine()
        || ((balances || node.getOffer(group) == OFFER_REQUIRED)
            && node.cpuPercent()
                < node.getLeaderReport(group).getCpuPercent() + CPU_TOLERANCE_PERCENT);
  }

  private static List<Integer> listIds(List<HostedGroup> groups) {
    return groups.stream().map(HostedGroup::getId).toList();
  }
}
