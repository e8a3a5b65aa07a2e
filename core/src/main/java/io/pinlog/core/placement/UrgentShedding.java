package io.pinlog.core.placement;

import static io.pinlog.api.v1.LeadershipState.LEADERSHIP_READY;
import static io.pinlog.api.v1.LeadershipState.LEADERSHIP_SATURATED;
import static io.pinlog.api.v1.LeadershipState.LEADERSHIP_WARMING_UP;
import static io.pinlog.core.placement.LeadershipPolicy.MAX_READY_DELAY_MS;
import static io.pinlog.core.placement.LeadershipPolicy.OBSERVATION_MS;

import io.pinlog.api.v1.LeadershipReport;
import io.pinlog.core.placement.LeadershipPolicy.Transfer;
import io.pinlog.core.placement.NodeObservation.HostedGroup;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/**
 * Moves partitions off a saturated node that has a delay while its peers have none
 * (journal/slow-machines.md). An offer and a standby take seconds for each partition, so these
 * transfers start together and without a request. Not thread-safe.
 */
final class UrgentShedding {
  /** Above 500 ms, which one blocked stream can cause, and above most collections. */
  private static final long MIN_GROWING_DELAY_MS = 600;

  /** The backlog of a single pause has begun to drain after this time. */
  private static final long GROWTH_OBSERVATION_MS = 300;

  /** By then, the peers' reports show whether a burst has saturated them too. */
  private static final long PEER_OBSERVATION_MS = 1_000;

  /** A slow machine sheds all partitions, one that seems slower half, and any other a third. */
  private static final int SHED_DIVISOR = 3;

  private final CpuDemand cpu;
  private final SlowMachineDetector machine;
  private long backlogStartMs;
  private long maxDelayMs;
  private long gainMs;
  private boolean backlogInherited;
  private long nextSheddingMs;

  UrgentShedding(CpuDemand cpu, SlowMachineDetector machine, long nowMs) {
    this.cpu = cpu;
    this.machine = machine;
    backlogStartMs = nowMs;
    gainMs = nowMs;
    nextSheddingMs = nowMs;
  }

  /**
   * A new partition's backlog would otherwise move on and on. Without {@code hasBacklog}, only the
   * delay of its first steps is excused, and a later one is this node's own.
   */
  void recordGain(boolean hasBacklog, long nowMs) {
    backlogInherited |= hasBacklog;
    gainMs = nowMs;
  }

  /**
   * Returns the transfers by group ID.
   *
   * @param hasShed whether the node's backoff after an earlier move is active
   */
  Map<Integer, Transfer> decideTransfers(NodeObservation node, boolean hasShed, long nowMs) {
    long delayMillis = node.delayMillis();
    if (delayMillis < MAX_READY_DELAY_MS) {
      backlogStartMs = nowMs;
      maxDelayMs = 0;
      backlogInherited &= nowMs - gainMs < OBSERVATION_MS;
      return Map.of();
    }
    maxDelayMs = Math.max(maxDelayMs, delayMillis);
    if (!node.eligible()
        || delayMillis >= SlowMachineDetector.MAX_OWN_DELAY_MS
        || node.cpuPercent() < SlowMachineDetector.MIN_BUSY_CPU_PERCENT
        || nowMs < nextSheddingMs) {
      return Map.of();
    }
    boolean slower = machine.isSlow() || cpu.isLoadProven() || LeaderLoads.isOutpaced(node);
    // A delay that begins with a new partition is not that of a burst.
    boolean followsGain = backlogStartMs - gainMs < OBSERVATION_MS;
    boolean growing =
        delayMillis >= MIN_GROWING_DELAY_MS
            && delayMillis == maxDelayMs
            && nowMs - backlogStartMs
                >= (machine.isSlow() || cpu.isLoadProven() || hasShed || followsGain
                    ? GROWTH_OBSERVATION_MS
                    : PEER_OBSERVATION_MS);
    boolean permitted =
        machine.isSlow()
            || (!backlogInherited
                && nowMs - gainMs >= OBSERVATION_MS
                && (slower || !hasShed)
                && node.hasMostlyUndelayedPeers());
    if (!permitted || !(growing || machine.isDelayPersistent())) {
      return Map.of();
    }
    Map<Integer, Transfer> transfers = planTransfers(node, slower);
    if (!transfers.isEmpty()) {
      nextSheddingMs = nowMs + OBSERVATION_MS / 2;
    }
    return transfers;
  }

  private Map<Integer, Transfer> planTransfers(NodeObservation node, boolean slower) {
    List<HostedGroup> groups = listMovableGroups(node);
    int maxCount = Math.ceilDiv(groups.size(), machine.isSlow() ? 1 : slower ? 2 : SHED_DIVISOR);
    String reason = "work waits for %d ms on this saturated node".formatted(node.delayMillis());
    Map<Long, Long> addedLoads = new HashMap<>();
    Map<Integer, Transfer> transfers = new TreeMap<>();
    for (HostedGroup group : groups) {
      Optional<Long> targetId = selectTargetId(node, group, addedLoads);
      if (targetId.isPresent() && transfers.size() < maxCount) {
        addedLoads.merge(
            targetId.get(), LeaderLoads.computeLoad(group.bytesPerSecond()), Long::sum);
        transfers.put(group.getId(), new Transfer(targetId.get(), reason));
      }
    }
    return transfers;
  }

  /**
   * Returns the busiest first. One that is far busier than a peer would overload its target too.
   */
  private List<HostedGroup> listMovableGroups(NodeObservation node) {
    return node.listLedGroups().stream()
        .filter(group -> group.isPartition() && group.isMovable())
        .filter(
            group ->
                machine.isSlow()
                    || ((group.isBusy() || group.bytesPerSecond() > 0)
                        && LeaderLoads.isOrdinary(
                            LeaderLoads.computeLoad(group.bytesPerSecond()), node.listWarmPeers())))
        .sorted(Comparator.comparingLong(HostedGroup::bytesPerSecond).reversed())
        .toList();
  }

  private Optional<Long> selectTargetId(
      NodeObservation node, HostedGroup group, Map<Long, Long> addedLoads) {
    ToLongFunction<Long> getLoad =
        id -> LeaderLoads.computeLoad(group.bytesPerSecond()) + addedLoads.getOrDefault(id, 0L);
    List<Long> voterIds = group.status().configuration().voters();
    // While a voter is down, the target's own commits wait for this node.
    long maxTargetDelayMs =
        voterIds.stream().filter(node.peers()::containsKey).count() < voterIds.size() - 1
            ? Math.max(MAX_READY_DELAY_MS, node.delayMillis() / 2)
            : MAX_READY_DELAY_MS;
    return voterIds.stream()
        .filter(group.status().caughtUpMembers()::contains)
        .filter(group.info().getReplicaNodeIdsList()::contains)
        .filter(id -> node.getReport(id).getDelayMs() < maxTargetDelayMs)
        .filter(id -> acceptsLoad(node, getLoad.applyAsLong(id), node.getReport(id)))
        .min(
            Comparator.comparing(
                    (Long id) -> node.getReport(id).getState() == LEADERSHIP_WARMING_UP)
                .thenComparing(id -> node.getReport(id).getState() == LEADERSHIP_SATURATED)
                .thenComparing(
                    id ->
                        node.getReport(id).getStolenPercent()
                            >= SlowMachineDetector.MAX_SAFE_STOLEN_PERCENT)
                .thenComparingLong(
                    id ->
                        LeaderLoads.estimateTargetPercent(
                            node, getLoad.applyAsLong(id), node.getReport(id))));
  }

  private boolean acceptsLoad(NodeObservation node, long load, LeadershipReport peer) {
    long peerLoad = LeaderLoads.sumLoads(peer.getLedPartitionsList());
    boolean warm = NodeObservation.isWarm(peer.getState());
    if (peer.getSlowMachine()) {
      // One that may stall later is better than this node, which has a delay now.
      return warm
          && CpuDemand.getRequiredPercent(peer) < SlowMachineDetector.MIN_BUSY_CPU_PERCENT
          && LeaderLoads.estimateTargetPercent(node, load, peer) < 100;
    } else if (LeaderLoads.saturatesNode(peerLoad + load, peer)) {
      return false;
    }
    // Even a cold or busy peer serves as much as a slow machine.
    boolean provedFaster =
        machine.isSlow()
            && (warm || peer.getState() == LEADERSHIP_WARMING_UP)
            && peerLoad + load <= node.sumLedLoads();
    // A peer without a delay has room for larger batches, whatever its CPU use.
    boolean hasRoom = peer.getState() == LEADERSHIP_READY && 2 * load <= peerLoad;
    return provedFaster
        || hasRoom
        || (warm && load <= peerLoad && LeaderLoads.fitsTarget(node, load, peer));
  }
}
