package io.pinlog.server.transport;

import io.pinlog.api.ClockLimits;
import io.pinlog.api.v1.ClockProbe;
import io.pinlog.api.v1.ClusterTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares this node's wall clock with its peers', so that no minority's clock decides a due time
 * or an expiry. Every clock is kept as an offset from the local monotonic one, which a step of the
 * local wall clock does not change. A suspend of the machine looks like such a step, but outdates
 * the offsets, so they need a peer's confirmation after each jump ahead. Thread-safe.
 */
final class ClusterClock {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterClock.class);

  /** A probe that was delayed, as by a pause of either node, would look like a slow clock. */
  private static final long MAX_ROUND_TRIP_MS = ClockLimits.MAX_SKEW_MS / 2;

  /** A peer that is down keeps its vote for as long as the clocks' drift is negligible. */
  private static final Duration MAX_SAMPLE_AGE = Duration.ofHours(1);

  /** A running peer sends many probes within this time. */
  private static final Duration RECENT_SAMPLE_AGE = Duration.ofSeconds(10);

  /** {@code jumpCount} counts the local jumps that preceded the peer's reading of its clock. */
  private record Sample(
      long offsetMs, long receiveTimeMs, @Nullable Long lastMajorityOffsetMs, int jumpCount) {}

  private final LongSupplier wallClockMs;
  private final LongSupplier monotonicClockMs;
  private final Map<Long, Sample> samples = new HashMap<>();

  /** When each peer sent its last probe. One without a sample agrees with nobody. */
  private final Map<Long, Long> probeTimesMs = new HashMap<>();

  private boolean outvoted;
  private @Nullable Long lastMajorityOffsetMs;
  private @Nullable Long lastLocalOffsetMs;
  private int jumpCount;
  private long jumpMs;
  private long jumpTimeMs;

  ClusterClock(LongSupplier wallClockMs, LongSupplier monotonicClockMs) {
    this.wallClockMs = wallClockMs;
    this.monotonicClockMs = monotonicClockMs;
  }

  synchronized ClockProbe.Builder createProbe() {
    readLocalOffsetMs();
    long wallTimeMs = wallClockMs.getAsLong();
    long nowMs = monotonicClockMs.getAsLong();
    ClockProbe.Builder probe =
        ClockProbe.newBuilder()
            .setWallTimeMs(wallTimeMs)
            .setSendTimeMs(nowMs)
            .setJumpCount(jumpCount);
    if (lastMajorityOffsetMs != null) {
      probe.setLastMajorityTimeMs(nowMs + lastMajorityOffsetMs);
    }
    return probe;
  }

  /** Includes the time for which either process left a probe unread. Returns 0 without an echo. */
  long measureRoundTripMs(ClockProbe probe) {
    return probe.hasEchoTimeMs()
        ? Math.max(0, monotonicClockMs.getAsLong() - probe.getEchoTimeMs())
        : 0;
  }

  /** Returns what a reply adds to its send time to get its echo time. */
  synchronized long receiveProbe(long peerId, ClockProbe probe) {
    readLocalOffsetMs();
    long nowMs = monotonicClockMs.getAsLong();
    probeTimesMs.put(peerId, nowMs);
    long roundTripMs = nowMs - probe.getEchoTimeMs();
    if (probe.hasEchoTimeMs() && Math.abs(roundTripMs) <= MAX_ROUND_TRIP_MS) {
      long sendTimeMs = nowMs - roundTripMs / 2;
      samples.put(
          peerId,
          new Sample(
              probe.getWallTimeMs() - sendTimeMs,
              nowMs,
              probe.hasLastMajorityTimeMs() ? probe.getLastMajorityTimeMs() - sendTimeMs : null,
              countPrecedingJumps(probe)));
    }
    return probe.getSendTimeMs() - nowMs;
  }

  synchronized int getJumpCount() {
    return jumpCount;
  }

  /** Prefers this node's own clock, if a majority of {@code memberIds} agrees with it. */
  synchronized ClusterTime readTime(Set<Long> memberIds) {
    long localOffsetMs = readLocalOffsetMs();
    ClusterTime.Builder time = chooseTime(memberIds, localOffsetMs).setLocalOffsetMs(localOffsetMs);
    long offsetMs = time.getMonotonicOffsetMs();
    if (!ClockLimits.isWithinSkew(offsetMs, localOffsetMs) && !isConfirmedSinceJump(offsetMs)) {
      time.setDisputed(true).setContradicted(true);
    }
    return time.build();
  }

  private long readLocalOffsetMs() {
    long nowMs;
    long offsetMs;
    do { // A pause between the two readings would look like a jump.
      nowMs = monotonicClockMs.getAsLong();
      offsetMs = wallClockMs.getAsLong() - nowMs;
    } while (monotonicClockMs.getAsLong() - nowMs > 1);
    if (lastLocalOffsetMs != null && ClockLimits.hasJumpedAhead(lastLocalOffsetMs, offsetMs)) {
      jumpCount++;
      jumpMs = offsetMs - lastLocalOffsetMs;
      jumpTimeMs = nowMs;
    }
    lastLocalOffsetMs = offsetMs;
    return offsetMs;
  }

  /**
   * A probe that waited in a socket during a suspend has a plausible echo, and an outdated time.
   */
  private int countPrecedingJumps(ClockProbe probe) {
    if (probe.hasEchoJumpCount()) {
      return probe.getEchoJumpCount();
    }
    // A peer of release 0.3.0 closes a silent connection within this time.
    return probe.getEchoTimeMs() - jumpTimeMs > PeerConnection.READ_TIMEOUT_MS ? jumpCount : -1;
  }

  /** After a suspend, every new sample differs from the earlier ones by the whole jump. */
  private boolean isConfirmedSinceJump(long offsetMs) {
    return jumpCount == 0
        || samples.values().stream()
            .anyMatch(
                sample ->
                    sample.jumpCount() == jumpCount
                        && Math.abs(sample.offsetMs() - offsetMs) <= jumpMs / 2);
  }

  private ClusterTime.Builder chooseTime(Set<Long> memberIds, long localOffsetMs) {
    // A machine gets a new ID with each empty disk, and must keep only one vote.
    samples.keySet().retainAll(memberIds);
    probeTimesMs.keySet().retainAll(memberIds);
    long nowMs = monotonicClockMs.getAsLong();
    long minTimeMs = nowMs - MAX_SAMPLE_AGE.toMillis();
    samples.values().removeIf(sample -> sample.receiveTimeMs() < minTimeMs);
    probeTimesMs.values().removeIf(timeMs -> timeMs < minTimeMs);
    samples.values().removeIf(sample -> !isRecent(sample, nowMs) && wasOutvoted(sample));
    List<Long> offsetsMs = new ArrayList<>(List.of(localOffsetMs));
    samples.values().forEach(sample -> offsetsMs.add(sample.offsetMs()));
    offsetsMs.sort(null);
    long medianOffsetMs = offsetsMs.get(offsetsMs.size() / 2);

    boolean confirmed = hasMajority(offsetsMs, localOffsetMs);
    boolean corrected = !confirmed && hasMajority(offsetsMs, medianOffsetMs);
    if (corrected && !outvoted) {
      LOG.warn(
          "This node's clock differs from its peers' by {} ms; its worker uses their time",
          localOffsetMs - medianOffsetMs);
    }
    outvoted = corrected;
    ClusterTime.Builder time =
        ClusterTime.newBuilder()
            .setMonotonicOffsetMs(corrected ? medianOffsetMs : localOffsetMs)
            .setDisputed(!confirmed && !corrected);
    if (dependsOnStoppedPeers(offsetsMs, medianOffsetMs, localOffsetMs, nowMs)) {
      return time.setMonotonicOffsetMs(localOffsetMs).setDisputed(true).setContradicted(true);
    }
    if (!time.getDisputed() && !samples.isEmpty()) {
      lastMajorityOffsetMs = time.getMonotonicOffsetMs();
    }
    if (!time.getDisputed()) {
      return time;
    }
    if (hasStepMajority(offsetsMs, localOffsetMs)) {
      // The clock that has left the last majority's time is the wrong one.
      samples.values().stream()
          .filter(peer -> isRecent(peer, nowMs) && peer.jumpCount() == jumpCount)
          .filter(peer -> isWithinStepSkew(peer.offsetMs(), localOffsetMs))
          .filter(
              peer ->
                  keepsLastMajority(peer.offsetMs(), peer)
                      && !keepsLastMajority(localOffsetMs, peer))
          .findFirst()
          .ifPresent(peer -> time.setMonotonicOffsetMs(peer.offsetMs()));
      return time;
    }
    if (hasStepMajority(offsetsMs, medianOffsetMs)) {
      time.setMonotonicOffsetMs(medianOffsetMs);
    } else if (samples.size() > 1) {
      // At least two clocks are wrong.
      time.setContradicted(true);
    } else {
      Sample peer = samples.values().iterator().next();
      boolean peerMatches = matchesLastMajority(peer.offsetMs(), peer);
      if (peerMatches == matchesLastMajority(localOffsetMs, peer)) {
        // Either clock may be wrong.
        time.setContradicted(true);
      } else if (peerMatches) {
        time.setMonotonicOffsetMs(peer.offsetMs());
      }
    }
    return time;
  }

  /**
   * Returns whether only the votes of stopped peers move the majority away from the last one. They
   * may all be former IDs of one machine, which stay members until they are removed.
   */
  private boolean dependsOnStoppedPeers(
      List<Long> offsetsMs, long medianOffsetMs, long localOffsetMs, long nowMs) {
    if (lastMajorityOffsetMs == null
        || isWithinStepSkew(lastMajorityOffsetMs, medianOffsetMs)
        || !hasStepMajority(offsetsMs, medianOffsetMs)) {
      return false;
    }
    List<Long> recentOffsetsMs = new ArrayList<>(List.of(localOffsetMs));
    samples.values().stream()
        .filter(sample -> isRecent(sample, nowMs))
        .forEach(sample -> recentOffsetsMs.add(sample.offsetMs()));
    return !hasStepMajority(recentOffsetsMs, medianOffsetMs);
  }

  private static boolean isRecent(Sample sample, long nowMs) {
    return nowMs - sample.receiveTimeMs() <= RECENT_SAMPLE_AGE.toMillis();
  }

  /**
   * A peer that stopped with a wrong clock must not form a majority with the next wrong one. {@link
   * #dependsOnStoppedPeers} covers the larger errors.
   */
  private boolean wasOutvoted(Sample sample) {
    return lastMajorityOffsetMs != null
        && !ClockLimits.isWithinSkew(sample.offsetMs(), lastMajorityOffsetMs)
        && isWithinStepSkew(sample.offsetMs(), lastMajorityOffsetMs);
  }

  /** Like {@link #matchesLastMajority}, but within the skew of an undisputed time. */
  private boolean keepsLastMajority(long offsetMs, Sample peer) {
    return Stream.of(lastMajorityOffsetMs, peer.lastMajorityOffsetMs())
        .anyMatch(
            majorityMs -> majorityMs != null && ClockLimits.isWithinSkew(majorityMs, offsetMs));
  }

  /** A restart clears a node's last majority, so that of either node counts. */
  private boolean matchesLastMajority(long offsetMs, Sample peer) {
    return Stream.of(lastMajorityOffsetMs, peer.lastMajorityOffsetMs())
        .anyMatch(majorityMs -> majorityMs != null && isWithinStepSkew(majorityMs, offsetMs));
  }

  /** A peer without a sample is no evidence, so that an overloaded cluster keeps running. */
  private static boolean hasStepMajority(List<Long> offsetsMs, long offsetMs) {
    return 2 * offsetsMs.stream().filter(other -> isWithinStepSkew(other, offsetMs)).count()
        > offsetsMs.size();
  }

  private static boolean isWithinStepSkew(long leftMs, long rightMs) {
    return Math.abs(leftMs - rightMs) <= ClockLimits.MAX_STEP_SKEW_MS;
  }

  private boolean hasMajority(List<Long> offsetsMs, long offsetMs) {
    return 2 * offsetsMs.stream().filter(other -> ClockLimits.isWithinSkew(other, offsetMs)).count()
        > 1 + probeTimesMs.size();
  }
}
