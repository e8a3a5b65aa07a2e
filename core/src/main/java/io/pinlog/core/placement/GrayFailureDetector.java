package io.pinlog.core.placement;

import static io.pinlog.core.placement.LeadershipPolicy.MAX_CPU_PERCENT;
import static io.pinlog.core.placement.LeadershipPolicy.OBSERVATION_MS;

import io.pinlog.api.v1.Degradation;
import io.pinlog.api.v1.LeadershipReport;
import io.pinlog.core.placement.NodeObservation.HostedGroup;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * Decides whether a node that is alive must not lead (journal/gray-failures.md). Not thread-safe.
 *
 * <p>A node is slow if the round trip to even its fastest peer is long, and the peers' own are not.
 * That covers slow links and a process that stalls. It is unstable if it keeps losing all of its
 * partitions, as with a link that flaps or works in one direction, or if it has a delay while the
 * {@link StarvationDetector} finds it starved. Each is followed by a probation, which grows with
 * each repetition.
 */
final class GrayFailureDetector {
  private static final long SLOW_ROUND_TRIP_MS = 100;

  /** A node that only its own load saturates sheds one partition at a time instead. */
  private static final long SATURATED_SLOW_ROUND_TRIP_MS = 400;

  /** A step that coincides with a handoff takes six round trips. */
  private static final long URGENT_ROUND_TRIP_MS = 300;

  static final int SLOW_RATIO = 4;
  private static final int WINDOW_SAMPLE_COUNT = 5;

  /** The peers have reported their own round trips by the last of these samples. */
  private static final int CONFIRMING_SAMPLE_COUNT = 3;

  /** Partitions that leave within this time of a transfer or another loss share its cause. */
  private static final long SAME_EVENT_MS = 3_000;

  private static final long REPEATED_LOSS_MS = 60_000;
  private static final long MIN_PROBATION_MS = 15_000;
  private static final long MAX_PROBATION_MS = 10 * 60_000;
  private static final int PROBATION_FACTOR = 3;

  private final StarvationDetector starvation;
  private final Map<Long, Queue<Long>> roundTripsByPeerId = new HashMap<>();
  private long nextSampleMs;
  private long roundTripMs;
  private boolean slow;
  private int contradictionCount;
  private boolean leading;
  private boolean lossPending;
  private boolean suspect;
  private long lastTransferMs;
  private long lastLossMs;
  private long lastStarvationMs;
  private long probationMs = MIN_PROBATION_MS;
  private long probationEndMs;

  GrayFailureDetector(StarvationDetector starvation, long nowMs) {
    this.starvation = starvation;
    nextSampleMs = nowMs;
    lastTransferMs = nowMs - SAME_EVENT_MS;
    lastStarvationMs = nowMs - SAME_EVENT_MS;
    lastLossMs = nowMs - REPEATED_LOSS_MS;
    probationEndMs = nowMs - REPEATED_LOSS_MS;
  }

  /** Returns the median round trip to the fastest peer that shares a group, or 0. */
  long getRoundTripMs() {
    return roundTripMs;
  }

  /** Returns whether the last sample was slow, so that the node should not ask for partitions. */
  boolean isSuspect() {
    return suspect;
  }

  void recordTransfer(long nowMs) {
    lastTransferMs = nowMs;
  }

  /**
   * Returns whether the round trip to {@code peerId} is far longer than that to the fastest peer.
   * The heartbeat with a peer's request renews it, seconds before that peer finds itself slow.
   */
  static boolean hasSlowLink(NodeObservation node, long peerId) {
    return node.roundTripsMs().getOrDefault(peerId, 0L)
        >= Math.max(SLOW_ROUND_TRIP_MS, SLOW_RATIO * findLastRoundTripMs(node));
  }

  /** Returns the last round trip to the fastest peer, or 0. */
  static long findLastRoundTripMs(NodeObservation node) {
    return node.roundTripsMs().values().stream().mapToLong(Long::longValue).min().orElse(0);
  }

  /** Returns whether steps could exceed their limit while a standby starts. */
  boolean isUrgent(long nowMs) {
    return nowMs - lastStarvationMs < SAME_EVENT_MS
        || (slow && roundTripMs >= URGENT_ROUND_TRIP_MS);
  }

  Degradation assessNode(NodeObservation node, boolean warmingUp, long nowMs) {
    Set<Long> peerIds =
        node.groups().stream()
            .flatMap(group -> group.status().configuration().voters().stream())
            .filter(node.peers()::containsKey)
            .collect(Collectors.toSet());
    List<LeadershipReport> peers = peerIds.stream().map(node::getReport).toList();
    if (warmingUp && !slow) {
      // The warm-up saturates the node on purpose.
      roundTripsByPeerId.clear();
      contradictionCount = 0;
    } else if (nowMs >= nextSampleMs) {
      nextSampleMs = nowMs + OBSERVATION_MS;
      sampleRoundTrips(node, peerIds);
      updateSlowness(node, peers, nowMs);
    }
    List<LeadershipReport> warmPeers =
        peers.stream().filter(peer -> NodeObservation.isWarm(peer.getState())).toList();
    if (starvation.assessNode(node, warmPeers, nowMs) && !warmingUp) {
      if (nowMs < probationEndMs) {
        lastStarvationMs = nowMs;
        probationEndMs = Math.max(probationEndMs, nowMs + MIN_PROBATION_MS);
      } else if (StarvationDetector.hasDelay(node)) {
        lastStarvationMs = nowMs;
        startProbation(nowMs);
      }
    } else if (!slow && !isException(peers) && nowMs - lastStarvationMs >= SAME_EVENT_MS) {
      // Too few nodes would lead, and this one has no fault now.
      probationEndMs = Math.min(probationEndMs, nowMs);
    }
    trackLosses(node, peers, nowMs);
    if (!peerIds.isEmpty()
        && peerIds.stream()
            .noneMatch(id -> node.isWarm(id) && !node.getReport(id).getSlowMachine())) {
      // No other node is a better leader.
      slow = false;
      probationEndMs = Math.min(probationEndMs, nowMs);
    } else if (slow || (nowMs < probationEndMs && isIsolated(node))) {
      probationEndMs = nowMs + probationMs;
    }
    if (slow) {
      return Degradation.DEGRADATION_SLOW;
    }
    return nowMs < probationEndMs ? Degradation.DEGRADATION_UNSTABLE : Degradation.DEGRADATION_NONE;
  }

  private void sampleRoundTrips(NodeObservation node, Set<Long> peerIds) {
    roundTripsByPeerId.keySet().retainAll(peerIds);
    for (long peerId : peerIds) {
      Queue<Long> window = roundTripsByPeerId.computeIfAbsent(peerId, _ -> new ArrayDeque<>());
      window.add(node.roundTripsMs().getOrDefault(peerId, 0L));
      if (window.size() > WINDOW_SAMPLE_COUNT) {
        window.remove();
      }
    }
    roundTripMs =
        roundTripsByPeerId.values().stream()
            .mapToLong(window -> computeMedian(List.copyOf(window), Long::longValue))
            .min()
            .orElse(0);
  }

  private void updateSlowness(NodeObservation node, List<LeadershipReport> peers, long nowMs) {
    // A peer of release 0.3.0 reports none, which is no evidence that its links are faster.
    List<LeadershipReport> measured =
        peers.stream().filter(LeadershipReport::hasRoundTripMs).toList();
    suspect = false;
    if (measured.isEmpty()) {
      return;
    }
    boolean saturated =
        node.cpuPercent() >= MAX_CPU_PERCENT
            && computeMedian(peers, LeadershipReport::getCpuPercent) < node.cpuPercent() - 5;
    long limitMs =
        Math.max(
            saturated && !slow ? SATURATED_SLOW_ROUND_TRIP_MS : SLOW_ROUND_TRIP_MS,
            SLOW_RATIO * computeMedian(measured, LeadershipReport::getRoundTripMs));
    suspect =
        roundTripsByPeerId.keySet().stream()
            .allMatch(peerId -> node.roundTripsMs().getOrDefault(peerId, 0L) >= limitMs);
    // The medians take two more samples to rise.
    long urgentLimitMs =
        Math.max(
            URGENT_ROUND_TRIP_MS,
            SLOW_RATIO * computeMedian(measured, LeadershipReport::getLastRoundTripMs));
    boolean urgent = suspect && findLastRoundTripMs(node) >= urgentLimitMs;
    boolean contradicted =
        slow ? roundTripMs < limitMs / 2 : (roundTripMs >= limitMs || urgent) && isException(peers);
    contradictionCount = contradicted ? contradictionCount + 1 : 0;
    if (contradictionCount >= CONFIRMING_SAMPLE_COUNT) {
      contradictionCount = 0;
      slow = !slow;
      if (slow) {
        startProbation(nowMs);
      }
    }
  }

  private void trackLosses(NodeObservation node, List<LeadershipReport> peers, long nowMs) {
    boolean hasPartitions = node.listLedGroups().stream().anyMatch(HostedGroup::isPartition);
    boolean leavesByChoice =
        (node.canServe() && !node.eligible())
            || nowMs < probationEndMs
            || nowMs - lastTransferMs < SAME_EVENT_MS;
    lossPending = !hasPartitions && (lossPending || (leading && !leavesByChoice));
    if (lossPending && !isIsolated(node)) {
      lossPending = false;
      // Peers that are not warm by now have restarted, which explains the loss.
      long warmCount =
          peers.stream().filter(peer -> NodeObservation.isWarm(peer.getState())).count();
      if (2 * warmCount > peers.size() && nowMs - lastLossMs >= SAME_EVENT_MS) {
        if (nowMs - Math.max(lastLossMs, probationEndMs) < REPEATED_LOSS_MS && isException(peers)) {
          startProbation(nowMs);
        }
        lastLossMs = nowMs;
      }
    }
    leading = hasPartitions && (leading || node.eligible());
  }

  private void startProbation(long nowMs) {
    if (nowMs - lastStarvationMs < SAME_EVENT_MS && nowMs < probationEndMs) {
      // The round trips confirm the starvation, which is no repetition.
      return;
    }
    probationMs =
        nowMs - probationEndMs < REPEATED_LOSS_MS
            ? Math.min(PROBATION_FACTOR * probationMs, MAX_PROBATION_MS)
            : MIN_PROBATION_MS;
    probationEndMs = nowMs + probationMs;
  }

  /** Otherwise the remaining nodes could not carry the load. */
  private static boolean isException(List<LeadershipReport> peers) {
    long degradedCount =
        peers.stream()
            .filter(peer -> peer.getDegradation() != Degradation.DEGRADATION_NONE)
            .count();
    return degradedCount == 0 || 2 * degradedCount < peers.size();
  }

  private static boolean isIsolated(NodeObservation node) {
    return node.groups().stream().allMatch(group -> group.status().leaderId() == 0);
  }

  /** Of two middle values, returns the lower. */
  private static <T> long computeMedian(List<T> items, ToLongFunction<T> getter) {
    return items.stream().mapToLong(getter).sorted().toArray()[(items.size() - 1) / 2];
  }
}
