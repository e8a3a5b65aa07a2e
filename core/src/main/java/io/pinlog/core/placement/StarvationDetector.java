package io.pinlog.core.placement;

import static io.pinlog.core.placement.LeadershipPolicy.MAX_READY_DELAY_MS;
import static io.pinlog.core.placement.LeadershipPolicy.OBSERVATION_MS;
import static io.pinlog.core.placement.LeadershipPolicy.OVERLOAD_DELAY_MS;

import io.pinlog.api.v1.LeadershipReport;
import java.util.List;
import java.util.function.Predicate;

/**
 * Decides within a second whether a node lacks CPU time or a fast link that most of its peers have
 * (journal/starved-leaders.md). No application can cause either, so unlike a delay, this evidence
 * does not move with a partition. Not thread-safe.
 */
final class StarvationDetector {
  private static final int MIN_SHORTAGE_PERCENT = 55;

  /** A better peer has at most this part of the node's shortage. Some machines always lose 30%. */
  private static final double MAX_PEER_SHORTAGE_RATIO = 0.6;

  /** For each sample. Nodes that stall for a common cause do not all stall in the same sample. */
  private static final int PEAK_DECAY_PERCENT = 8;

  /** Other processes take no time from a node whose cores are often idle. */
  private static final int MAX_IDLE_PERCENT = 15;

  /** A single pause, such as a collection, is in one sample. */
  private static final int MIN_SAMPLE_COUNT = 2;

  /** A step that coincides with a handoff takes six round trips. */
  private static final long MIN_ROUND_TRIP_MS = 250;

  /** From this delay, the periodic heartbeats would reveal slow links too late. */
  private static final long MIN_PROBE_DELAY_MS = 150;

  /** If the links have recovered, the first probe returns within this time. */
  private static final long LINK_OBSERVATION_MS = 300;

  private CpuShortage shortage = CpuShortage.NONE;
  private int peakStalledPercent;
  private int stalledSampleCount;
  private int foreignSampleCount;
  private boolean linksSlow;
  private long slowLinksStartMs;
  private long nextProbeMs;
  private boolean probeDue;

  StarvationDetector(long nowMs) {
    nextProbeMs = nowMs;
  }

  void recordShortage(CpuShortage sample) {
    shortage = sample;
    peakStalledPercent = Math.max(sample.stalledPercent(), peakStalledPercent - PEAK_DECAY_PERCENT);
    stalledSampleCount =
        sample.stalledPercent() >= MIN_SHORTAGE_PERCENT ? stalledSampleCount + 1 : 0;
    foreignSampleCount =
        sample.foreignPercent() >= MIN_SHORTAGE_PERCENT && sample.idlePercent() <= MAX_IDLE_PERCENT
            ? foreignSampleCount + 1
            : 0;
  }

  int getPeakStalledPercent() {
    return peakStalledPercent;
  }

  int getForeignPercent() {
    return shortage.foreignPercent();
  }

  /** Returns whether the last call of {@link #assessNode} needs new round trips. */
  boolean isProbeDue() {
    return probeDue;
  }

  /**
   * Returns whether the node is starved, even if it has no delay.
   *
   * @param peers the reports of the warm nodes that share a group with it
   */
  boolean assessNode(NodeObservation node, List<LeadershipReport> peers, long nowMs) {
    long roundTripMs = GrayFailureDetector.findLastRoundTripMs(node);
    boolean wereLinksSlow = linksSlow;
    // With a single peer, the link that is slow may be the peer's.
    linksSlow =
        roundTripMs >= MIN_ROUND_TRIP_MS
            && node.peers().size() > 1
            && node.peers().values().stream().allMatch(LeadershipReport::hasForeignPercent)
            && hasMostlyBetterPeers(
                node,
                peers,
                peer -> GrayFailureDetector.SLOW_RATIO * peer.getLastRoundTripMs() <= roundTripMs);
    if (linksSlow && !wereLinksSlow) {
      slowLinksStartMs = nowMs;
      nextProbeMs = nowMs;
    }
    probeDue = nowMs >= nextProbeMs && (linksSlow || node.delayMillis() >= MIN_PROBE_DELAY_MS);
    if (probeDue) {
      nextProbeMs = nowMs + OBSERVATION_MS;
    }
    return (linksSlow && nowMs - slowLinksStartMs >= LINK_OBSERVATION_MS)
        || lacksCpuTime(node, peers);
  }

  private boolean lacksCpuTime(NodeObservation node, List<LeadershipReport> peers) {
    // Nodes that share cores count each other's CPU time. One can have most of it, but not two.
    double ratio = peers.size() > 1 ? MAX_PEER_SHORTAGE_RATIO : MAX_PEER_SHORTAGE_RATIO / 2;
    return (stalledSampleCount >= MIN_SAMPLE_COUNT
            && hasMostlyBetterPeers(
                node, peers, peer -> peer.getStalledPercent() <= ratio * shortage.stalledPercent()))
        || (foreignSampleCount >= MIN_SAMPLE_COUNT
            && hasMostlyBetterPeers(
                node,
                peers,
                peer ->
                    peer.hasForeignPercent()
                        && peer.getForeignPercent() <= ratio * shortage.foreignPercent()));
  }

  /** Returns whether the callers of a starved node wait so long that it must stop leading. */
  static boolean hasDelay(NodeObservation node) {
    return node.delayMillis() >= MAX_READY_DELAY_MS;
  }

  /** A peer that is overloaded, and further behind than this node, needs even a starved node. */
  private static boolean hasMostlyBetterPeers(
      NodeObservation node, List<LeadershipReport> peers, Predicate<LeadershipReport> isBetter) {
    long maxDelayMs = Math.max(OVERLOAD_DELAY_MS, node.delayMillis());
    return 2
            * peers.stream()
                .filter(isBetter)
                .filter(peer -> peer.getDelayMs() <= maxDelayMs)
                .count()
        > peers.size();
  }
}
