package io.pinlog.core.placement;

import static io.pinlog.api.v1.LeadershipState.LEADERSHIP_BUSY;
import static io.pinlog.api.v1.LeadershipState.LEADERSHIP_INELIGIBLE;
import static io.pinlog.api.v1.LeadershipState.LEADERSHIP_READY;
import static io.pinlog.api.v1.LeadershipState.LEADERSHIP_SATURATED;
import static io.pinlog.api.v1.LeadershipState.LEADERSHIP_WARMING_UP;

import io.pinlog.api.v1.Degradation;
import io.pinlog.api.v1.LeadershipReport;
import io.pinlog.api.v1.LeadershipReportOrBuilder;
import io.pinlog.api.v1.LeadershipState;
import io.pinlog.api.v1.LedPartitionLoad;
import io.pinlog.api.v1.PartitionOffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides every planned change of leadership that concerns one node, from measurements
 * (journal/leadership-standby.md). It has no clock and no I/O. Not thread-safe.
 *
 * <p>Every move of a busy partition has the same three steps. Its leader offers it ({@link
 * PartitionOffers}), the target follows it as a standby, and the target requests it once it has
 * kept up ({@link PartitionRequests}). Each partition is always on offer to its preferred leader.
 * Only a growing backlog skips them ({@link UrgentShedding}).
 */
public final class LeadershipPolicy {
  /** A partition that must leave the node moves without a request after this time. */
  public static final long REQUIRED_OFFER_TIMEOUT_MS = 10_000;

  /** The time between two decisions under load. */
  static final long INTERVAL_MS = 100;

  /** How long a condition must hold before a node acts on it. */
  static final long OBSERVATION_MS = 1_000;

  static final long MAX_READY_DELAY_MS = 300;

  /** Above 500 ms, which one blocked stream can cause on an idle node. */
  static final long OVERLOAD_DELAY_MS = 750;

  /**
   * From this delay, a partition gains nothing from waiting for a standby or for spare CPU time.
   */
  static final long URGENT_DELAY_MS = 2 * OVERLOAD_DELAY_MS;

  /** A node has CPU time to spare below this use. */
  static final int MAX_CPU_PERCENT = 85;

  /** Peers that shed partitions need to learn of a burst at once. */
  private static final int URGENT_CPU_INCREASE_PERCENT = 10;

  /** A node that stalls needs to learn at once whether its peers do too. */
  private static final int URGENT_SHORTAGE_CHANGE_PERCENT = 25;

  /** How long a node that was elected without a worker waits for a ready peer. */
  private static final long RETENTION_MS = 5_000;

  /** The time that Raft gets to find a successor which does not avoid leadership. */
  static final long FALLBACK_DELAY_MS = 300;

  /** A transfer of one group, with its reason for the log. */
  public record Transfer(long targetId, String reason) {}

  /**
   * What the node does now.
   *
   * @param report for its peers
   * @param transfers by group ID
   * @param standbyGroupIds the partitions that its worker follows
   * @param yieldsGroups whether every led group goes to any voter that does not avoid leadership
   * @param probesPeers whether the node needs new round trips before the next periodic heartbeats
   */
  public record Decision(
      LeadershipReport report,
      Map<Integer, Transfer> transfers,
      List<Integer> standbyGroupIds,
      boolean yieldsGroups,
      boolean probesPeers) {}

  private final CpuDemand cpu = new CpuDemand();
  private final SlowMachineDetector machine;
  private final PartitionOffers offers;
  private final PartitionRequests requests;
  private final StarvationDetector starvation;
  private final GrayFailureDetector grayFailures;
  // In the order in which the node became their leader.
  private final List<Integer> ledGroupIds = new ArrayList<>();
  // By group ID, when the node last requested it from a leader without a delay.
  private final Map<Integer, Long> undelayedRequestMs = new HashMap<>();
  private long lowDelayStartMs;
  private long retentionEndMs;
  private long lastServingMs;
  private boolean hasServed;

  public LeadershipPolicy(long nowMs) {
    machine = new SlowMachineDetector(nowMs);
    requests = new PartitionRequests(cpu, machine, nowMs);
    offers = new PartitionOffers(cpu, machine, requests::recordShedding, nowMs);
    starvation = new StarvationDetector(nowMs);
    grayFailures = new GrayFailureDetector(starvation, nowMs);
    lowDelayStartMs = nowMs;
    lastServingMs = nowMs;
    retentionEndMs = nowMs + RETENTION_MS;
  }

  /** Call it once for each sample, about five times a second under load. */
  public void recordShortage(CpuShortage sample) {
    starvation.recordShortage(sample);
  }

  /** Call it about ten times a second under load, and after each change of eligibility. */
  public Decision decideMoves(NodeObservation observed, boolean warmingUp, long nowMs) {
    Degradation degradation = grayFailures.assessNode(observed, warmingUp, nowMs);
    boolean degraded = degradation != Degradation.DEGRADATION_NONE;
    NodeObservation node =
        degraded ? observed.withoutEligibility(!grayFailures.isUrgent(nowMs)) : observed;
    cpu.updateEstimate(observed, warmingUp, nowMs);
    machine.assessNode(observed, cpu.getRequiredPercent(), warmingUp, nowMs);
    trackLedGroups(node, nowMs);
    LeadershipReport.Builder report =
        LeadershipReport.newBuilder()
            .setDelayMs(node.delayMillis())
            .setDegradation(degradation)
            .setRoundTripMs(grayFailures.getRoundTripMs())
            .setLastRoundTripMs(GrayFailureDetector.findLastRoundTripMs(node))
            .setCpuPercent(node.cpuPercent())
            .setRequiredCpuPercent(cpu.getRequiredPercent())
            .setStolenPercent(node.stolenPercent())
            .setStalledPercent(starvation.getPeakStalledPercent())
            .setForeignPercent(starvation.getForeignPercent())
            .setSlowMachine(machine.isSlow())
            .setCanServe(observed.canServe());
    Map<Integer, Transfer> transfers = offers.offerGroups(node, ledGroupIds, report, nowMs);
    if (observed.canServe() || ledGroupIds.isEmpty()) {
      lastServingMs = nowMs;
    } else if (hasServed || nowMs - lastServingMs >= RETENTION_MS) {
      addFallbackTransfers(
          node, hasServed && nowMs - lastServingMs >= FALLBACK_DELAY_MS, transfers);
    }
    if (degraded && grayFailures.isUrgent(nowMs)) {
      addSuccessorTransfers(node, report, transfers);
    }
    if (!transfers.isEmpty()) {
      grayFailures.recordTransfer(nowMs);
    }
    report.setState(updateState(node, warmingUp, nowMs));
    List<Integer> standbyGroupIds = requests.requestGroups(node, report, nowMs);
    if (grayFailures.isSuspect()) {
      report.clearRequestedGroupIds();
    }
    trackRequests(node, report, nowMs);
    report.setDefersReturns(report.getDefersReturns() || degraded);
    boolean awaitsStandby = hasRequiredOffer(report);
    return new Decision(
        report.build(),
        transfers,
        standbyGroupIds,
        decideYield(node, nowMs) && !awaitsStandby,
        starvation.isProbeDue());
  }

  /** Returns whether a partition that must leave the node still waits for its target's standby. */
  public static boolean hasRequiredOffer(LeadershipReportOrBuilder report) {
    return report.getLedPartitionsList().stream()
        .anyMatch(partition -> partition.getOffer() == PartitionOffer.OFFER_REQUIRED);
  }

  /** Returns whether peers need {@code current} before the next periodic heartbeat. */
  public static boolean isUrgentChange(LeadershipReport previous, LeadershipReport current) {
    return previous.getState() != current.getState()
        || previous.getCanServe() != current.getCanServe()
        || previous.getSlowMachine() != current.getSlowMachine()
        || hasShortageChanged(previous.getStalledPercent(), current.getStalledPercent())
        || hasShortageChanged(previous.getForeignPercent(), current.getForeignPercent())
        || (previous.getDelayMs() < MAX_READY_DELAY_MS)
            != (current.getDelayMs() < MAX_READY_DELAY_MS)
        || current.getRequiredCpuPercent()
            >= previous.getRequiredCpuPercent() + URGENT_CPU_INCREASE_PERCENT
        || !previous.getRequestedGroupIdsList().equals(current.getRequestedGroupIdsList())
        || current.getLedPartitionsList().stream()
            .anyMatch(
                partition -> {
                  LedPartitionLoad before =
                      NodeObservation.findPartition(previous, partition.getGroupId());
                  return partition.getSuccessorNodeId() != before.getSuccessorNodeId()
                      || partition.getOffer() != before.getOffer();
                });
  }

  private static boolean hasShortageChanged(int previousPercent, int currentPercent) {
    return Math.abs(currentPercent - previousPercent) >= URGENT_SHORTAGE_CHANGE_PERCENT;
  }

  /** Raft would start these transfers at its next heartbeat, by which the node may have stalled. */
  private static void addSuccessorTransfers(
      NodeObservation node, LeadershipReport.Builder report, Map<Integer, Transfer> transfers) {
    for (LedPartitionLoad partition : report.getLedPartitionsList()) {
      if (node.isWarm(partition.getSuccessorNodeId())) {
        transfers.putIfAbsent(
            partition.getGroupId(),
            new Transfer(partition.getSuccessorNodeId(), "this node lacks CPU time or fast links"));
      }
    }
  }

  /**
   * A voter that avoids leadership takes no group that is yielded, but any that can serve is better
   * than a leader that cannot. It does not pass the group back, because this node avoids it too.
   */
  private static void addFallbackTransfers(
      NodeObservation node, boolean includesWarmVoters, Map<Integer, Transfer> transfers) {
    for (NodeObservation.HostedGroup group : node.listLedGroups()) {
      group.status().caughtUpMembers().stream()
          .filter(id -> group.status().configuration().isVoter(id) && node.canPeerServe(id))
          .max(
              Comparator.<Long, Boolean>comparing(node::isWarm)
                  .thenComparing(id -> node.getReport(id).getState() != LEADERSHIP_INELIGIBLE))
          .filter(id -> group.isPartition() && (!node.isWarm(id) || includesWarmVoters))
          .map(id -> new Transfer(id, "this node cannot serve, and no better voter has taken over"))
          .ifPresent(transfer -> transfers.putIfAbsent(group.getId(), transfer));
    }
  }

  private void trackRequests(NodeObservation node, LeadershipReport.Builder report, long nowMs) {
    undelayedRequestMs.values().removeIf(timeMs -> nowMs - timeMs >= OBSERVATION_MS);
    for (NodeObservation.HostedGroup group : node.groups()) {
      if (report.getRequestedGroupIdsList().contains(group.getId())
          && node.getLeaderReport(group).getDelayMs() < MAX_READY_DELAY_MS) {
        undelayedRequestMs.put(group.getId(), nowMs);
      }
    }
  }

  private void trackLedGroups(NodeObservation node, long nowMs) {
    List<NodeObservation.HostedGroup> ledGroups = node.listLedGroups();
    if (ledGroupIds.retainAll(
        ledGroups.stream().map(NodeObservation.HostedGroup::getId).toList())) {
      requests.recordLoss(nowMs);
    }
    for (NodeObservation.HostedGroup group : ledGroups) {
      if (!ledGroupIds.contains(group.getId())) {
        ledGroupIds.add(group.getId());
        if (group.isBusy()) {
          lowDelayStartMs = nowMs;
          requests.recordGain();
          offers.recordGain(!undelayedRequestMs.containsKey(group.getId()), nowMs);
        }
      }
    }
  }

  private LeadershipState updateState(NodeObservation node, boolean warmingUp, long nowMs) {
    if (!node.eligible() || warmingUp || node.delayMillis() >= MAX_READY_DELAY_MS) {
      lowDelayStartMs = nowMs;
    }
    if (!node.eligible()) {
      return LEADERSHIP_INELIGIBLE;
    } else if (warmingUp) {
      return LEADERSHIP_WARMING_UP;
    } else if (offers.isSaturated(nowMs)) {
      return LEADERSHIP_SATURATED;
    }
    return nowMs - lowDelayStartMs >= OBSERVATION_MS ? LEADERSHIP_READY : LEADERSHIP_BUSY;
  }

  /**
   * After a power failure, nodes are elected before their workers have started. Such a node waits
   * for a ready peer, or the first worker would get every group and its backlog.
   */
  private boolean decideYield(NodeObservation node, long nowMs) {
    hasServed |= node.canServe() && !ledGroupIds.isEmpty();
    if (node.peers().keySet().stream().noneMatch(node::isWarm)) {
      retentionEndMs = nowMs + RETENTION_MS;
    }
    return !node.eligible()
        && (hasServed
            || nowMs >= retentionEndMs
            || node.peers().values().stream()
                .anyMatch(peer -> peer.getState() == LEADERSHIP_READY));
  }
}
