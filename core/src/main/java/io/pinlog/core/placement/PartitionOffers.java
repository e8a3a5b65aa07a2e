package io.pinlog.core.placement;

import static io.pinlog.api.v1.PartitionOffer.OFFER_NONE;
import static io.pinlog.api.v1.PartitionOffer.OFFER_OPTIONAL;
import static io.pinlog.api.v1.PartitionOffer.OFFER_REQUIRED;
import static io.pinlog.core.placement.LeadershipPolicy.MAX_CPU_PERCENT;
import static io.pinlog.core.placement.LeadershipPolicy.OBSERVATION_MS;
import static io.pinlog.core.placement.LeadershipPolicy.OVERLOAD_DELAY_MS;

import io.pinlog.api.v1.LeadershipReport;
import io.pinlog.api.v1.LeadershipState;
import io.pinlog.api.v1.PartitionOffer;
import io.pinlog.core.placement.LeadershipPolicy.Transfer;
import io.pinlog.core.placement.NodeObservation.HostedGroup;
import io.pinlog.core.replica.ReplicaStatus;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The leader's half of the {@link LeadershipPolicy}: it offers groups and grants requests. */
final class PartitionOffers {
  /** A slow machine stays slow, and each attempt to load it again delays steps. */
  private static final int SATURATION_BACKOFF_FACTOR = 4;

  private static final long MIN_SATURATION_MS = 60_000;
  private static final long MAX_SATURATION_MS = 60 * 60_000;
  private static final long MAX_RETURN_BACKOFF_MS = 16_000;

  /** Outlasts the delay between two dials, and a heartbeat. */
  private static final long LEARNER_CONNECT_TIMEOUT_MS = 3_000;

  /** The CPU use is measured again after each move. */
  private static final long SLOW_OFFER_INTERVAL_MS = 3_000;

  /**
   * The last sample of an overload, which is {@code persistent} if the one before was no higher.
   */
  private record Overload(long startMs, long timeMs, long delayMillis, boolean persistent) {}

  private final MoveBackoff saturation = new MoveBackoff(MIN_SATURATION_MS, MAX_SATURATION_MS);
  private final Map<Integer, MoveBackoff> grantBackoffs = new HashMap<>();
  private final Map<Integer, Long> leavingSinceMs = new HashMap<>();
  // By group ID, since when another voter reaches a learner that this node does not.
  private final Map<Integer, Long> disconnectedSinceMs = new HashMap<>();
  private final LeaderSuccessors successors;
  private final LongConsumer sheddingListener;
  private final CpuDemand cpu;
  private final SlowMachineDetector machine;
  private final UrgentShedding urgentShedding;
  private final BacklogShedding backlogShedding = new BacklogShedding();
  private long saturationLoad;
  private long nextSlowOfferMs;
  private long nextBusyReturnMs;
  private @Nullable Overload overload;

  /** {@code sheddingListener} gets the time at which the node sheds a partition. */
  PartitionOffers(
      CpuDemand cpu, SlowMachineDetector machine, LongConsumer sheddingListener, long nowMs) {
    this.cpu = cpu;
    this.machine = machine;
    urgentShedding = new UrgentShedding(cpu, machine, nowMs);
    nextSlowOfferMs = nowMs;
    this.sheddingListener = sheddingListener;
    successors = new LeaderSuccessors(nowMs);
    nextBusyReturnMs = nowMs;
  }

  void recordGain(boolean hasBacklog, long nowMs) {
    urgentShedding.recordGain(hasBacklog, nowMs);
    backlogShedding.recordGain();
    overload = null;
  }

  boolean isSaturated(long nowMs) {
    return saturation.isActive(nowMs) || machine.isSlow();
  }

  /**
   * Adds the led partitions to {@code report}, and returns the transfers by group ID.
   *
   * @param ledGroupIds the newest last
   */
  Map<Integer, Transfer> offerGroups(
      NodeObservation node,
      List<Integer> ledGroupIds,
      LeadershipReport.Builder report,
      long nowMs) {
    grantBackoffs.keySet().retainAll(node.groups().stream().map(HostedGroup::getId).toList());
    node.listLearnerIds().stream()
        .filter(node.peers()::containsKey)
        .forEach(report::addConnectedLearnerIds);
    List<Integer> disconnectedIds =
        node.listLedGroups().stream()
            .filter(group -> findConnectedVoterId(node, group).isPresent())
            .map(HostedGroup::getId)
            .toList();
    disconnectedSinceMs.keySet().retainAll(disconnectedIds);
    disconnectedIds.forEach(groupId -> disconnectedSinceMs.putIfAbsent(groupId, nowMs));
    List<Integer> leavingIds =
        node.listLedGroups().stream()
            .filter(group -> !node.eligible() || findReplacementId(node, group, nowMs).isPresent())
            .map(HostedGroup::getId)
            .toList();
    leavingSinceMs.keySet().retainAll(leavingIds);
    leavingIds.forEach(groupId -> leavingSinceMs.putIfAbsent(groupId, nowMs));
    successors.updatePlan(node, nowMs);
    sampleOverload(node.delayMillis(), nowMs);
    List<Integer> shedGroupIds = selectShedGroupIds(node, ledGroupIds, nowMs);

    Map<Integer, Transfer> transfers =
        new TreeMap<>(urgentShedding.decideTransfers(node, saturation.isActive(nowMs), nowMs));
    if (transfers.isEmpty()) {
      transfers.putAll(backlogShedding.decideTransfer(node, nowMs));
    }
    if (!transfers.isEmpty()) {
      recordSaturation(node.sumLedLoads(), nowMs);
      cpu.recordOverload();
      machine.recordShedding();
    }
    for (HostedGroup group : node.listLedGroups()) {
      PartitionOffer offer =
          awaitsStandby(node, group, nowMs)
              ? OFFER_REQUIRED
              : shedGroupIds.contains(group.getId()) ? OFFER_OPTIONAL : OFFER_NONE;
      decideTransfer(node, group, offer, nowMs)
          .ifPresent(transfer -> transfers.putIfAbsent(group.getId(), transfer));
      if (group.isPartition()) {
        report
            .addLedPartitionsBuilder()
            .setGroupId(group.getId())
            .setBytesPerSecond(group.bytesPerSecond())
            .setSuccessorNodeId(successors.getSuccessorId(group.getId()))
            .setOffer(offer);
      }
    }
    report.setSaturationLoad(!machine.isSlow() && isSaturated(nowMs) ? saturationLoad : 0);
    return transfers;
  }

  private boolean awaitsStandby(NodeObservation node, HostedGroup group, long nowMs) {
    Long startMs = leavingSinceMs.get(group.getId());
    return startMs != null
        && nowMs - startMs < LeadershipPolicy.REQUIRED_OFFER_TIMEOUT_MS
        && node.canServe()
        && group.isBusy()
        && successors.getSuccessorId(group.getId()) != 0;
  }

  private Optional<Transfer> decideTransfer(
      NodeObservation node, HostedGroup group, PartitionOffer offer, long nowMs) {
    long preferredId = group.getPreferredId();

    // A partition that overloads both nodes stays with its preferred leader.
    boolean overloadsBoth =
        overload != null
            && node.getReport(preferredId).getState() == LeadershipState.LEADERSHIP_SATURATED;

    if ((!group.isBusy()
            || (nowMs >= nextBusyReturnMs && (!overloadsBoth || mustShed(node, nowMs))))
        && (node.reachesLearners(group, preferredId) || !node.reachesLearners(group, node.nodeId()))
        && tryGrantRequest(node, group, preferredId, nowMs)) {
      if (group.isBusy()) {
        nextBusyReturnMs = nowMs + OBSERVATION_MS;
        if (overloadsBoth) {
          recordSaturation(node.sumLedLoads(), nowMs);
        }
        overload = null;
      }
      return Optional.of(new Transfer(preferredId, "it is the preferred leader"));
    }
    if (offer == OFFER_REQUIRED) {
      return grantAnyRequest(
          node,
          group,
          node.listTargetIds(group),
          "its standby is ready to replace this node",
          nowMs);
    } else if (offer == OFFER_OPTIONAL && machine.isStolen()) {
      String reason = "the hypervisor withholds this node's CPU time";
      List<Long> targetIds = listShedTargetIds(node, group);
      // The successors spread the load evenly.
      long successorId = successors.getSuccessorId(group.getId());
      return grantAnyRequest(
          node,
          group,
          targetIds.contains(successorId) ? List.of(successorId) : targetIds,
          reason,
          nowMs);
    } else if (offer == OFFER_OPTIONAL && (mustShed(node, nowMs) || lacksHeadroom(nowMs))) {
      String reason =
          "work waits for %d ms on this node, whose CPU use is %d%%"
              .formatted(node.delayMillis(), node.cpuPercent());
      Optional<Transfer> transfer =
          grantAnyRequest(node, group, listShedTargetIds(node, group), reason, nowMs);
      transfer.ifPresent(_ -> recordSaturation(node.sumLedLoads(), nowMs));
      return transfer;
    }
    return findReplacementId(node, group, nowMs)
        .filter(id -> !group.isPartition() || isReplacement(node.getReport(id)))
        .map(id -> new Transfer(id, "placement prefers it"));
  }

  private static boolean isReplacement(LeadershipReport target) {
    return target.getState() != LeadershipState.LEADERSHIP_WARMING_UP
        && (target.getCanServe() || !target.hasCanServe());
  }

  private Optional<Transfer> grantAnyRequest(
      NodeObservation node, HostedGroup group, List<Long> targetIds, String reason, long nowMs) {
    for (long targetId : targetIds) {
      if (tryGrantRequest(node, group, targetId, nowMs)) {
        return Optional.of(new Transfer(targetId, reason));
      }
    }
    return Optional.empty();
  }

  /** The backoff is kept here, because a preferred leader that keeps restarting forgets its own. */
  private boolean tryGrantRequest(
      NodeObservation node, HostedGroup group, long targetId, long nowMs) {
    ReplicaStatus status = group.status();
    if (!node.getReport(targetId).getRequestedGroupIdsList().contains(group.getId())
        || !group.isMovable()
        || GrayFailureDetector.hasSlowLink(node, targetId)
        || !status.configuration().isVoter(targetId)
        || !status.caughtUpMembers().contains(targetId)) {
      return false;
    }
    MoveBackoff backoff =
        grantBackoffs.computeIfAbsent(
            group.getId(), _ -> new MoveBackoff(OBSERVATION_MS, MAX_RETURN_BACKOFF_MS));
    if (backoff.isActive(nowMs) && !leavingSinceMs.containsKey(group.getId())) {
      return false;
    }
    backoff.recordMove(2, nowMs);
    return true;
  }

  /** Returns a voter that reaches the group's learners, if this node does not. */
  private static Optional<Long> findConnectedVoterId(NodeObservation node, HostedGroup group) {
    if (node.reachesLearners(group, node.nodeId())) {
      return Optional.empty();
    }
    return node.listTargetIds(group).stream()
        .filter(group.status().caughtUpMembers()::contains)
        .filter(id -> node.reachesLearners(group, id))
        .findFirst();
  }

  /** Returns the voter that must lead before a move can continue. */
  private Optional<Long> findReplacementId(NodeObservation node, HostedGroup group, long nowMs) {
    if (nowMs - disconnectedSinceMs.getOrDefault(group.getId(), nowMs)
        >= LEARNER_CONNECT_TIMEOUT_MS) {
      return findConnectedVoterId(node, group);
    }
    return MoveStep.planStep(group.info(), group.status(), node.nodeId(), _ -> false)
        .filter(step -> step.action() == MoveStep.Action.TRANSFER_LEADERSHIP)
        .map(MoveStep::nodeId);
  }

  /**
   * A delay that is longer than this overload came with a partition, so the node gets as long to
   * drain it.
   */
  private boolean mustShed(NodeObservation node, long nowMs) {
    return overload != null
        && overload.persistent()
        && node.delayMillis() >= OVERLOAD_DELAY_MS
        && node.delayMillis() - OVERLOAD_DELAY_MS <= nowMs - overload.startMs();
  }

  /** A slow machine sheds before a burst overloads it, while there is time for a standby. */
  private boolean lacksHeadroom(long nowMs) {
    return machine.isSlow()
        && cpu.getRequiredPercent() >= MAX_CPU_PERCENT
        && nowMs >= nextSlowOfferMs;
  }

  private void sampleOverload(long delayMillis, long nowMs) {
    Overload previous = overload;
    if (previous == null || nowMs - previous.timeMs() >= OBSERVATION_MS) {
      overload =
          delayMillis < OVERLOAD_DELAY_MS
              ? null
              : new Overload(
                  previous == null ? nowMs : previous.startMs(),
                  nowMs,
                  delayMillis,
                  previous != null && delayMillis >= previous.delayMillis());
    }
  }

  /**
   * The newest partition has the fewest cached states to lose. A stall of the machine would delay
   * all partitions, however few it leads.
   */
  private List<Integer> selectShedGroupIds(
      NodeObservation node, List<Integer> ledGroupIds, long nowMs) {
    if (overload == null && !lacksHeadroom(nowMs) && !machine.isStolen()) {
      return List.of();
    }
    return node.listLedGroups().stream()
        .filter(group -> group.isBusy() && !listShedTargetIds(node, group).isEmpty())
        .map(HostedGroup::getId)
        .sorted(Comparator.<Integer>comparingInt(ledGroupIds::indexOf).reversed())
        .limit(machine.isStolen() ? Long.MAX_VALUE : 1)
        .toList();
  }

  private List<Long> listShedTargetIds(NodeObservation node, HostedGroup group) {
    long load = LeaderLoads.computeLoad(group.bytesPerSecond());
    return node.listTargetIds(group).stream()
        .filter(
            id ->
                machine.isStolen()
                    ? isSafeTarget(node.getReport(id))
                    : LeaderLoads.fitsTarget(node, load, node.getReport(id))
                        || isUrgentTarget(node, group, node.getReport(id)))
        .toList();
  }

  /**
   * A peer without a delay has room for larger batches, whatever its CPU use. Only a preferred
   * leader relies on that, so the partition does not move on in the same way.
   */
  private static boolean isUrgentTarget(
      NodeObservation node, HostedGroup group, LeadershipReport target) {
    return node.delayMillis() >= LeadershipPolicy.URGENT_DELAY_MS
        && group.getPreferredId() == node.nodeId()
        && target.getState() == LeadershipState.LEADERSHIP_READY
        && LeaderLoads.provesFaster(
            LeaderLoads.sumLoads(target.getLedPartitionsList()), node.sumLedLoads());
  }

  private static boolean isSafeTarget(LeadershipReport target) {
    return target.getState() != LeadershipState.LEADERSHIP_SATURATED
        && target.getStolenPercent() < SlowMachineDetector.MAX_SAFE_STOLEN_PERCENT;
  }

  /** The node then stays below {@code load}. */
  private void recordSaturation(long load, long nowMs) {
    overload = null;
    saturationLoad = load;
    nextSlowOfferMs = nowMs + SLOW_OFFER_INTERVAL_MS;
    sheddingListener.accept(nowMs);
    saturation.recordMove(SATURATION_BACKOFF_FACTOR, nowMs);
  }
}
