package io.pinlog.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.v1.ClockProbe;
import io.pinlog.api.v1.ClusterTime;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterClockTest {
  private static final long TRUE_OFFSET_MS = 1_800_000_000_000L;
  private static final long DAY_MS = Duration.ofDays(1).toMillis();

  private long monotonicMs = 5_000;
  private long localSkewMs;
  private final ClusterClock clock =
      new ClusterClock(() -> monotonicMs + TRUE_OFFSET_MS + localSkewMs, () -> monotonicMs);

  @Test
  void soleNodeTrustsItsClock() {
    localSkewMs = DAY_MS;
    assertTime(DAY_MS, false);
  }

  @Test
  void disconnectedMajorityOutvotesAStepBack() {
    receiveProbe(1, 0, 0);
    receiveProbe(2, 0, 0);
    monotonicMs += 60_000;
    localSkewMs = -DAY_MS;
    assertTime(0, false);
  }

  @Test
  void disconnectedMajorityOutvotesAStepAheadOnceAPeerHasExcludedASuspend() {
    receiveProbe(1, 0, 0);
    receiveProbe(2, 0, 0);
    monotonicMs += 60_000;
    localSkewMs = DAY_MS;
    assertTime(0, true);
    assertThat(readTime().getContradicted()).isTrue();
    receiveProbe(1, 0, 0);
    assertTime(0, false);
    assertThat(readTime().getContradicted()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(longs = {1_500, 30_000, 86_400_000})
  void timeIsContradictedAfterASuspendUntilAMajorityIsMeasuredAgain(long suspendMs) {
    Set<Long> memberIds = Set.of(1L, 2L, 3L, 4L);
    memberIds.forEach(peerId -> receiveProbe(peerId, 0, 0));
    assertThat(clock.readTime(memberIds).getDisputed()).isFalse();
    ClockProbe bufferedProbe = createReply(0).build();

    // The monotonic clock has stopped, so every wall clock is now ahead of it.
    localSkewMs = suspendMs;
    assertThat(clock.readTime(memberIds).getContradicted()).isTrue();
    clock.receiveProbe(1, bufferedProbe);
    clock.receiveProbe(2, bufferedProbe.toBuilder().clearEchoJumpCount().build());
    assertThat(clock.readTime(memberIds).getContradicted()).isTrue();
    receiveProbe(1, suspendMs, 0);
    assertThat(clock.readTime(memberIds).getContradicted()).isTrue();

    receiveProbe(2, suspendMs, 0);
    ClusterTime time = clock.readTime(memberIds);
    assertThat(time.getDisputed()).isFalse();
    assertThat(time.getMonotonicOffsetMs()).isEqualTo(TRUE_OFFSET_MS + suspendMs);
  }

  @Test
  void peerWithoutJumpCountsExcludesASuspendAfterItsReadTimeout() {
    receiveProbe(1, 0, 0);
    receiveProbe(2, 0, 0);
    localSkewMs = DAY_MS;
    assertThat(readTime().getContradicted()).isTrue();
    monotonicMs += PeerConnection.READ_TIMEOUT_MS + 1;
    clock.receiveProbe(1, createReply(0).clearEchoJumpCount().build());
    assertTime(0, false);
  }

  @ParameterizedTest
  @ValueSource(longs = {-40_000, 5_000, 40_000})
  void peerThatStoppedWithAWrongClockFormsNoMajorityWithTheOtherPeer(long skewMs) {
    stopPeerWithWrongClock(skewMs);
    receiveProbe(2, skewMs, 0);
    assertTime(0, true);
    assertThat(readTime().getContradicted()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(longs = {-40_000, 5_000, 40_000})
  void peerThatStoppedWithAWrongClockFormsNoMajorityWithThisNode(long skewMs) {
    stopPeerWithWrongClock(skewMs);
    localSkewMs = skewMs;
    receiveProbe(2, 0, 0);
    assertTime(0, true);
    assertThat(readTime().getContradicted()).isFalse();
  }

  private void stopPeerWithWrongClock(long skewMs) {
    receiveProbe(1, skewMs, 0);
    receiveProbe(2, 0, 0);
    assertTime(0, false);
    monotonicMs += 11_000;
  }

  @Test
  void wrongPeerChangesNothing() {
    receiveProbe(1, DAY_MS, 0);
    receiveProbe(2, 300, 0);
    assertTime(0, false);
  }

  @Test
  void formerIdsOfAMachineHaveNoVote() {
    receiveProbe(4, DAY_MS, 0);
    receiveProbe(3, DAY_MS, 0);
    receiveProbe(2, DAY_MS, 0);
    receiveProbe(1, 0, 0);
    assertTime(0, false);
  }

  @Test
  void formerIdsThatAreStillMembersDoNotMoveTheTime() {
    Set<Long> memberIds = Set.of(1L, 2L, 3L, 4L);
    receiveProbe(1, 0, 0);
    assertThat(clock.readTime(memberIds).getDisputed()).isFalse();
    for (long peerId = 2; peerId <= 4; peerId++) {
      monotonicMs += 15_000;
      receiveProbe(1, 0, 0);
      receiveProbe(peerId, DAY_MS, 0);
      assertThat(clock.readTime(memberIds).getMonotonicOffsetMs()).isEqualTo(TRUE_OFFSET_MS);
    }
    assertThat(clock.readTime(memberIds).getContradicted()).isTrue();
  }

  @Test
  void timeIsDisputedWithoutAMajority() {
    receiveProbe(1, DAY_MS, 0);
    assertTime(0, true);
    receiveProbe(2, -DAY_MS, 0);
    assertTime(0, true);
    monotonicMs += Duration.ofHours(2).toMillis();
    receiveProbe(2, 0, 0);
    assertTime(0, false);
  }

  @Test
  void onlyALargeMeasuredSkewWithoutAMajorityContradictsTheClock() {
    receiveProbe(1, DAY_MS, 10_000);
    assertThat(readTime().getContradicted()).isFalse();
    receiveProbe(1, 5_000, 0);
    assertThat(readTime().getContradicted()).isFalse();
    receiveProbe(1, DAY_MS, 0);
    assertThat(readTime().getContradicted()).isTrue();
    receiveProbe(2, -DAY_MS, 0);
    assertThat(readTime().getContradicted()).isTrue();
    receiveProbe(2, 5_000, 0);
    assertThat(readTime().getContradicted()).isFalse();
    receiveProbe(2, DAY_MS, 0);
    assertThat(readTime().getContradicted()).isFalse();
  }

  @Test
  void clockThatMatchesTheLastMajorityDecidesATie() {
    assertTime(0, false);
    assertThat(clock.createProbe().hasLastMajorityTimeMs()).isFalse();
    receiveProbe(2, 0, 0);
    assertTime(0, false);
    monotonicMs += Duration.ofHours(2).toMillis();
    ClockProbe.Builder correctProbe = clock.createProbe().setEchoTimeMs(monotonicMs);
    localSkewMs = DAY_MS;
    assertThat(clock.createProbe().getLastMajorityTimeMs()).isEqualTo(monotonicMs + TRUE_OFFSET_MS);
    clock.receiveProbe(
        1, correctProbe.setEchoJumpCount(clock.createProbe().getJumpCount()).build());
    assertTime(0, true);
    assertThat(readTime().getContradicted()).isFalse();
  }

  @Test
  void restartedPeerThatMatchesTheLastMajorityDecidesATie() {
    receiveProbe(1, 0, 0);
    assertTime(0, false);
    localSkewMs = DAY_MS;
    receiveProbe(1, 0, 0);
    assertTime(0, true);
    receiveProbe(1, -DAY_MS, 0);
    assertTime(DAY_MS, true);
  }

  @Test
  void tieWithoutALastMajorityIsContradictedUntilAThirdClockIsMeasured() {
    localSkewMs = -DAY_MS;
    receiveProbe(1, 0, 0);
    assertThat(readTime().getContradicted()).isTrue();
    receiveProbe(2, 0, 0);
    assertThat(readTime().getContradicted()).isFalse();
    assertTime(0, false);
  }

  @Test
  void restartedNodeDecidesATieByItsPeersLastMajority() {
    long trueTimeMs = monotonicMs + TRUE_OFFSET_MS;
    ClockProbe.Builder probe =
        ClockProbe.newBuilder().setEchoTimeMs(monotonicMs).setLastMajorityTimeMs(trueTimeMs);
    for (long peerSkewMs : new long[] {0, DAY_MS}) {
      localSkewMs = DAY_MS - peerSkewMs;
      clock.receiveProbe(1, probe.setWallTimeMs(trueTimeMs + peerSkewMs).build());
      assertTime(0, true);
      assertThat(readTime().getContradicted()).isFalse();
    }
  }

  @Test
  void peersWithinAMinuteOfEachOtherOutvoteAWrongClock() {
    localSkewMs = -DAY_MS;
    receiveProbe(1, 0, 0);
    receiveProbe(2, 5_000, 0);
    assertTime(0, true);
    assertThat(readTime().getContradicted()).isFalse();
  }

  @Test
  void delayedProbesAreNoSamples() {
    receiveProbe(1, 0, 10_000);
    assertTime(0, true);
    receiveProbe(1, 0, 0);
    receiveProbe(2, 0, 0);
    receiveProbe(1, 0, 10_000);
    receiveProbe(2, 0, 10_000);
    assertTime(0, false);
  }

  private void receiveProbe(long peerId, long skewMs, long delayMs) {
    ClockProbe probe = createReply(skewMs).build();
    monotonicMs += delayMs;
    clock.receiveProbe(peerId, probe);
  }

  /** Returns a peer's immediate reply to a probe of this node. */
  private ClockProbe.Builder createReply(long skewMs) {
    return ClockProbe.newBuilder()
        .setWallTimeMs(monotonicMs + TRUE_OFFSET_MS + skewMs)
        .setEchoTimeMs(monotonicMs)
        .setEchoJumpCount(clock.createProbe().getJumpCount());
  }

  private ClusterTime readTime() {
    return clock.readTime(Set.of(1L, 2L));
  }

  private void assertTime(long expectedSkewMs, boolean expectedDispute) {
    ClusterTime time = readTime();
    assertThat(time.getMonotonicOffsetMs() - TRUE_OFFSET_MS).isEqualTo(expectedSkewMs);
    assertThat(time.getDisputed()).isEqualTo(expectedDispute);
  }
}
