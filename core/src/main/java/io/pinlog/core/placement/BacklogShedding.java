package io.pinlog.core.placement;

import static io.pinlog.api.v1.LeadershipState.LEADERSHIP_SATURATED;
import static io.pinlog.api.v1.LeadershipState.LEADERSHIP_WARMING_UP;
import static io.pinlog.core.placement.LeadershipPolicy.MAX_CPU_PERCENT;
import static io.pinlog.core.placement.LeadershipPolicy.URGENT_DELAY_MS;

import io.pinlog.api.v1.LeadershipReport;
import io.pinlog.core.placement.LeadershipPolicy.Transfer;
import io.pinlog.core.placement.NodeObservation.HostedGroup;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Moves one partition at a time off a saturated node whose backlog keeps growing, to a voter that
 * has little delay and spare CPU time now (journal/restart-overload.md). The other rules ignore a
 * backlog that came with a partition, and a voter that has recently been saturated. With a zone
 * down, both can apply to every node of a partition. It acts only while a voter is down or warming
 * up, and for a minute after that. Not thread-safe.
 */
final class BacklogShedding {
  /** Outlasts the cold start of a gained partition, and lets the other rules act first. */
  private static final long OBSERVATION_MS = 2_000;

  /** Clients with a closed loop cause a constant delay, which would only move with a partition. */
  private static final long MIN_GROWTH_MS = 400;

  /** Their delay also grows briefly after a move, while their requests gather at another node. */
  private static final int MIN_GROWTH_COUNT = 2;

  /** {@link UrgentShedding} ends here. Even a node that is warming up delays steps by less. */
  private static final long MIN_DELAY_MS = SlowMachineDetector.MAX_OWN_DELAY_MS;

  /** Later, a backlog means that the cluster is saturated, and moves would only add to its load. */
  private static final long OUTAGE_RETENTION_MS = 60_000;

  private static final long MIN_BACKOFF_MS = 60_000;
  private static final long MAX_BACKOFF_MS = 60 * 60_000;
  private static final int BACKOFF_FACTOR = 4;

  // By group ID. Nodes that cannot carry their load together would otherwise pass it around.
  private final Map<Integer, MoveBackoff> backoffs = new HashMap<>();
  private long outageExpiryMs = Long.MIN_VALUE;
  private long sampleMs;
  private int growthCount;

  /** The highest sample of this overload; 0 before the first. */
  private long maxDelayMs;

  /** The next observation includes the new partition's backlog. */
  void recordGain() {
    maxDelayMs = 0;
  }

  /** Returns at most one transfer, by group ID. */
  Map<Integer, Transfer> decideTransfer(NodeObservation node, long nowMs) {
    if (!node.eligible() || hasUnavailableVoter(node)) {
      outageExpiryMs = nowMs + OUTAGE_RETENTION_MS;
    }
    if (node.delayMillis() < URGENT_DELAY_MS || nowMs >= outageExpiryMs) {
      maxDelayMs = 0;
      return Map.of();
    } else if (maxDelayMs > 0 && nowMs - sampleMs < OBSERVATION_MS) {
      return Map.of();
    }
    boolean growing = maxDelayMs > 0 && node.delayMillis() >= maxDelayMs + MIN_GROWTH_MS;
    growthCount = growing ? growthCount + 1 : 0;
    sampleMs = nowMs;
    maxDelayMs = Math.max(maxDelayMs, node.delayMillis());
    return growthCount >= MIN_GROWTH_COUNT
            && node.delayMillis() >= MIN_DELAY_MS
            && node.eligible()
            && node.cpuPercent() >= SlowMachineDetector.MIN_BUSY_CPU_PERCENT
        ? planTransfer(node, nowMs)
        : Map.of();
  }

  private static boolean hasUnavailableVoter(NodeObservation node) {
    return node.groups().stream()
        .flatMap(group -> group.status().configuration().voters().stream())
        .anyMatch(id -> id != node.nodeId() && !node.isWarm(id));
  }

  /** The busiest partition stays, because it may overload any node by itself. */
  private Map<Integer, Transfer> planTransfer(NodeObservation node, long nowMs) {
    backoffs.keySet().retainAll(node.groups().stream().map(HostedGroup::getId).toList());
    List<HostedGroup> groups =
        node.listLedGroups().stream()
            .filter(HostedGroup::isBusy)
            .sorted(Comparator.comparingLong(HostedGroup::bytesPerSecond).reversed())
            .skip(1)
            .filter(HostedGroup::isMovable)
            .toList();
    for (HostedGroup group : groups) {
      MoveBackoff backoff =
          backoffs.computeIfAbsent(
              group.getId(), _ -> new MoveBackoff(MIN_BACKOFF_MS, MAX_BACKOFF_MS));
      Optional<Long> targetId = selectTargetId(node, group);
      if (targetId.isPresent() && !backoff.isActive(nowMs)) {
        backoff.recordMove(BACKOFF_FACTOR, nowMs);
        growthCount = 0;
        String reason = "this node's backlog of %d ms keeps growing".formatted(node.delayMillis());
        return Map.of(group.getId(), new Transfer(targetId.get(), reason));
      }
    }
    return Map.of();
  }

  private static Optional<Long> selectTargetId(NodeObservation node, HostedGroup group) {
    long load = LeaderLoads.computeLoad(group.bytesPerSecond());
    return group.status().configuration().voters().stream()
        .filter(group.status().caughtUpMembers()::contains)
        .filter(group.info().getReplicaNodeIdsList()::contains)
        .filter(id -> acceptsLoad(node, load, node.getReport(id)))
        .filter(id -> !GrayFailureDetector.hasSlowLink(node, id))
        .min(
            Comparator.comparing((Long id) -> !node.isWarm(id))
                .thenComparingLong(
                    id -> LeaderLoads.estimateTargetPercent(node, load, node.getReport(id))));
  }

  private static boolean acceptsLoad(NodeObservation node, long load, LeadershipReport peer) {
    // While a voter is down, the peer's own commits wait for this node.
    if (peer.getDelayMs() >= URGENT_DELAY_MS) {
      return false;
    } else if (peer.getState() == LEADERSHIP_WARMING_UP) {
      // Its CPU use is that of the warm-up, which ends when it leads.
      return peer.getLedPartitionsCount() == 0;
    }
    // An overload has disproved a saturated peer's estimate of its required use.
    int cpuPercent =
        peer.getState() == LEADERSHIP_SATURATED
            ? peer.getCpuPercent()
            : CpuDemand.getRequiredPercent(peer);
    return NodeObservation.isWarm(peer.getState())
        && cpuPercent < MAX_CPU_PERCENT
        && LeaderLoads.estimateTargetPercent(node, load, peer) < 100;
  }
}
