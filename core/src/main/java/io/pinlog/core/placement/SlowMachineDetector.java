package io.pinlog.core.placement;

import static io.pinlog.core.placement.LeadershipPolicy.MAX_CPU_PERCENT;
import static io.pinlog.core.placement.LeadershipPolicy.MAX_READY_DELAY_MS;

import io.pinlog.api.v1.LeadershipReport;
import io.pinlog.core.placement.NodeObservation.HostedGroup;
import java.util.List;

/**
 * Decides whether a node's machine is too slow for a load that most of its peers serve
 * (journal/slow-machines.md). Not thread-safe.
 *
 * <p>It is saturated while they have CPU time to spare, or it keeps having a delay while they serve
 * far more without one, or its hypervisor withholds much of its CPU time. CPU use alone is not
 * enough: batches shrink until a core is full, so a node at 90% may serve three times its load.
 */
final class SlowMachineDetector {
  /** A saturated node is busier than a peer whose CPU use is lower by this much. */
  static final int BUSIER_CPU_PERCENT = 15;

  /**
   * Below this use, a delay has another cause than the node's cores, such as its followers. The
   * measured use is the mean of about a second, and omits the worker's compilers.
   */
  static final int MIN_BUSY_CPU_PERCENT = 70;

  /** Without one of three nodes, the failure of another would leave all load to the third. */
  private static final int MIN_PEER_COUNT = 3;

  /** Longer than a flush, a merge or the compilation after a start. */
  private static final long CPU_OBSERVATION_MS = 30_000;

  private static final long DELAY_OBSERVATION_MS = 2_000;
  private static final long SPARE_OBSERVATION_MS = 3_000;

  /** A slow machine may lead again once a peer has been overloaded by its partition this long. */
  private static final long NEED_OBSERVATION_MS = 10_000;

  /** Each attempt to load a slow machine again delays steps. */
  private static final long RETENTION_MS = 10 * 60_000;

  /** A follower that lags may only be catching up. */
  private static final long FOLLOWER_RETENTION_MS = 20_000;

  /** An older backlog has come from another node, and serving it costs CPU time of its own. */
  static final long MAX_OWN_DELAY_MS = 5_000;

  /**
   * On 400 machines, these thresholds mark 2% of them, and precede most seconds in which 68% or
   * more is stolen. The {@link StarvationDetector} handles the others.
   */
  private static final int MIN_STOLEN_PERCENT = 55;

  private static final int MAX_RECOVERED_STOLEN_PERCENT = 45;

  /** A machine is a safe target below this. */
  static final int MAX_SAFE_STOLEN_PERCENT = 25;

  private static final long STEAL_RETENTION_MS = 15_000;

  private long previousMs;
  private long delayedMs;
  private boolean ledWhileDelayed;
  private long busierStartMs;
  private long spareStartMs;
  private long neededStartMs;
  private long expiryMs;
  private long stealExpiryMs;
  private boolean slow;
  private boolean stolen;

  SlowMachineDetector(long nowMs) {
    previousMs = nowMs;
    busierStartMs = nowMs;
    spareStartMs = nowMs;
    neededStartMs = nowMs;
    expiryMs = nowMs;
    stealExpiryMs = nowMs;
  }

  boolean isSlow() {
    return slow || stolen;
  }

  /** Returns whether the hypervisor has recently withheld much of the node's CPU time. */
  boolean isStolen() {
    return stolen;
  }

  /** Returns whether a busy node has had a delay for most of the last seconds. */
  boolean isDelayPersistent() {
    return delayedMs >= DELAY_OBSERVATION_MS;
  }

  /** The node gets as long again to drain its backlog with what it still leads. */
  void recordShedding() {
    delayedMs = Math.min(delayedMs, 2 * LeadershipPolicy.INTERVAL_MS);
  }

  void assessNode(NodeObservation node, int requiredPercent, boolean warmingUp, long nowMs) {
    boolean measurable = !warmingUp && node.canServe();
    // A single pause counts for at most two intervals.
    long elapsedMs = Math.min(nowMs - previousMs, 2 * LeadershipPolicy.INTERVAL_MS);
    previousMs = nowMs;
    boolean delayed =
        measurable
            && node.delayMillis() >= MAX_READY_DELAY_MS
            && node.cpuPercent() >= MIN_BUSY_CPU_PERCENT;
    delayedMs = Math.clamp(delayedMs + (delayed ? elapsedMs : -elapsedMs), 0, DELAY_OBSERVATION_MS);
    ledWhileDelayed =
        delayedMs > 0
            && (ledWhileDelayed || node.listLedGroups().stream().anyMatch(HostedGroup::isBusy));
    if (!measurable || !isBusierAtEqualLoad(node, requiredPercent)) {
      busierStartMs = nowMs;
    }
    if (requiredPercent >= MIN_BUSY_CPU_PERCENT || delayed) {
      spareStartMs = nowMs;
    }

    if (node.peers().size() < MIN_PEER_COUNT) {
      busierStartMs = nowMs;
    }
    if (nowMs - busierStartMs >= CPU_OBSERVATION_MS) {
      expiryMs = nowMs + RETENTION_MS;
    } else if (node.peers().size() >= MIN_PEER_COUNT
        && isDelayPersistent()
        && node.delayMillis() < MAX_OWN_DELAY_MS
        && LeaderLoads.isOutpaced(node)) {
      expiryMs =
          Math.max(expiryMs, nowMs + (ledWhileDelayed ? RETENTION_MS : FOLLOWER_RETENTION_MS));
    } else if (nowMs - spareStartMs >= SPARE_OBSERVATION_MS) {
      expiryMs = nowMs;
    }
    if (delayed || !isPreferredPartitionOverloaded(node)) {
      neededStartMs = nowMs;
    } else if (nowMs - neededStartMs >= NEED_OBSERVATION_MS) {
      expiryMs = nowMs;
      stealExpiryMs = nowMs;
    }
    slow = nowMs < expiryMs;
    if (nowMs - neededStartMs < NEED_OBSERVATION_MS
        && node.stolenPercent() >= (stolen ? MAX_RECOVERED_STOLEN_PERCENT : MIN_STOLEN_PERCENT)
        && hasMostlySafePeers(node)) {
      stealExpiryMs = nowMs + STEAL_RETENTION_MS;
    }
    stolen = nowMs < stealExpiryMs;
  }

  private static boolean isPreferredPartitionOverloaded(NodeObservation node) {
    return node.groups().stream()
        .anyMatch(
            group -> group.getPreferredId() == node.nodeId() && node.isLeaderOverloaded(group));
  }

  /** Otherwise too few machines would remain for the load. */
  private static boolean hasMostlySafePeers(NodeObservation node) {
    List<LeadershipReport> peers = node.listWarmPeers();
    long safeCount =
        peers.stream()
            .filter(peer -> !peer.getSlowMachine())
            .filter(peer -> peer.getStolenPercent() < MAX_SAFE_STOLEN_PERCENT)
            .count();
    return 2 * safeCount > peers.size();
  }

  /** Nodes that share their cores report the same use, so none of them is busier. */
  private static boolean isBusierAtEqualLoad(NodeObservation node, int requiredPercent) {
    List<LeadershipReport> peers = node.listWarmPeers();
    long idlerCount =
        peers.stream()
            .filter(
                peer -> CpuDemand.getRequiredPercent(peer) <= requiredPercent - BUSIER_CPU_PERCENT)
            .filter(peer -> LeaderLoads.isOrdinary(node.sumLedLoads(), List.of(peer)))
            .count();
    return requiredPercent >= MAX_CPU_PERCENT && 2 * idlerCount > peers.size();
  }
}
