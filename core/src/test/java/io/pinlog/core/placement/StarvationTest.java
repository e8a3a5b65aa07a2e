package io.pinlog.core.placement;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.v1.Degradation;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** Node A is the starved one. No standby keeps up, so every move is an urgent one. */
final class StarvationTest extends LeadershipPolicyFixture {
  private static final long SAMPLE_MS = 300;
  private static final CpuShortage STALLED = new CpuShortage(80, 0, 80);
  private static final CpuShortage CONTENDED = new CpuShortage(0, 75, 0);
  static final List<CpuShortage> SHORTAGES = List.of(STALLED, CONTENDED);

  @BeforeEach
  void runWithoutFaults() {
    slowStandbyIds.addAll(NODE_IDS);
    runFor(10_000);
  }

  @ParameterizedTest
  @FieldSource("SHORTAGES")
  void allPartitionsGoToTheirSuccessorsWithTheSecondSample(CpuShortage shortage) {
    NODE_IDS.forEach(nodeId -> cpuPercents.put(nodeId, 100));
    List<Long> successorIds = listSuccessorIds(A);
    delays.put(A, 300L);
    runSamples(1, Map.of(A, shortage));
    assertThat(moves).isEmpty();
    long sampleMs = nowMs;

    runSamples(1, Map.of(A, shortage));

    assertThat(moves).extracting(Move::groupId).containsExactly(3, 6, 9);
    assertThat(moves).extracting(Move::targetId).isEqualTo(successorIds);
    assertThat(moves).extracting(Move::timeMs).containsOnly(sampleMs);
    assertThat(getDecision(A).yieldsGroups()).isTrue();
    assertThat(getDecision(A).report().getDegradation())
        .isEqualTo(Degradation.DEGRADATION_UNSTABLE);
  }

  @ParameterizedTest
  @FieldSource("SHORTAGES")
  void singlePausesMoveNothing(CpuShortage shortage) {
    delays.put(A, 500L);
    for (int pause = 0; pause < 10; pause++) {
      runSamples(1, Map.of(A, shortage));
      runSamples(1, Map.of());
    }
    assertNoNodeIsDegraded();
  }

  @ParameterizedTest
  @FieldSource("SHORTAGES")
  void shortageWithoutADelayMovesNothing(CpuShortage shortage) {
    runSamples(100, Map.of(A, shortage));
    assertNoNodeIsDegraded();
  }

  @ParameterizedTest
  @FieldSource("SHORTAGES")
  void shortageOfAllNodesMovesNothing(CpuShortage shortage) {
    NODE_IDS.forEach(nodeId -> delays.put(nodeId, 500L));
    runSamples(100, Map.of(A, shortage, B, shortage, C, shortage));
    assertNoNodeIsDegraded();
  }

  @Test
  void peersMayLoseAThirdOfTheirCpuTimeToo() {
    CpuShortage ordinary = new CpuShortage(10, 40, 10);
    delays.put(A, 500L);
    runSamples(2, Map.of(A, CONTENDED, B, ordinary, C, ordinary));
    assertThat(leaderIds).doesNotContainValue(A);
  }

  @Test
  void onlyPeerThatUsesMostOfTheSharedCoresIsNoBetter() {
    ineligibleIds.add(C);
    runFor(1_000);
    moves.clear();
    delays.put(A, 500L);
    runSamples(100, Map.of(A, CONTENDED, B, new CpuShortage(0, 30, 0)));
    assertNoNodeIsDegraded();
  }

  @Test
  void probationEndsIfHalfOfThePeersAreStarved() {
    delays.put(A, 500L);
    runSamples(2, Map.of(A, STALLED));
    delays.clear();
    runSamples(15, Map.of());

    delays.put(B, 500L);
    runSamples(3, Map.of(B, STALLED));

    assertThat(leaderIds).doesNotContainValue(B);
    assertThat(getDecision(A).report().getDegradation()).isEqualTo(Degradation.DEGRADATION_NONE);
  }

  @Test
  void otherProcessesOnCoresThatAreOftenIdleMoveNothing() {
    delays.put(A, 500L);
    runSamples(100, Map.of(A, new CpuShortage(0, 60, 30)));
    assertNoNodeIsDegraded();
  }

  @Test
  void nodeLeadsNothingWhileItIsStarvedUnlessItsPeersAreOverloaded() {
    delays.put(A, 500L);
    runSamples(2, Map.of(A, CONTENDED));
    delays.clear();
    slowStandbyIds.clear();
    runSamples(1_000, Map.of(A, CONTENDED));
    assertThat(leaderIds).doesNotContainValue(A);
    assertThat(listSuccessorIds(B)).containsOnly(C);

    delays.putAll(Map.of(B, 2_000L, C, 2_000L));
    runSamples(60, Map.of(A, CONTENDED));

    assertThat(leaderIds).containsValue(A);
  }

  @Test
  void partitionsReturnAfterTheProbation() {
    delays.put(A, 500L);
    runSamples(2, Map.of(A, STALLED));
    delays.clear();
    slowStandbyIds.clear();
    runSamples(45, Map.of());
    assertThat(leaderIds).doesNotContainValue(A);
    runSamples(40, Map.of());
    assertThat(leaderIds).containsAllEntriesOf(Map.of(3, A, 6, A, 9, A));
  }

  @Test
  void delayStartsAProbeAndSlowLinksThatASecondProbeDoesNotRefuteMoveAllPartitions() {
    assertThat(getDecision(A).probesPeers()).isFalse();
    delays.put(A, 400L);
    runFor(TICK_MS);
    assertThat(getDecision(A).probesPeers()).isTrue();
    runFor(TICK_MS);
    assertThat(getDecision(A).probesPeers()).isFalse();

    linkDelays.put(A, 250L);
    runFor(TICK_MS);
    assertThat(getDecision(A).probesPeers()).isTrue();
    runFor(TICK_MS);
    linkDelays.clear();
    runFor(TICK_MS);
    assertNoNodeIsDegraded();

    linkDelays.put(A, 250L);
    runFor(4 * TICK_MS);
    assertThat(leaderIds).doesNotContainValue(A);
  }

  @Test
  void slowLinksOfAllNodesMoveNothing() {
    NODE_IDS.forEach(nodeId -> delays.put(nodeId, 500L));
    NODE_IDS.forEach(nodeId -> linkDelays.put(nodeId, 250L));
    runFor(60_000);
    assertNoNodeIsDegraded();
  }

  private void runSamples(int sampleCount, Map<Long, CpuShortage> shortages) {
    for (int index = 0; index < sampleCount; index++) {
      for (long nodeId : NODE_IDS) {
        requireNonNull(policies.get(nodeId))
            .recordShortage(shortages.getOrDefault(nodeId, CpuShortage.NONE));
      }
      runFor(SAMPLE_MS);
    }
  }

  private void assertNoNodeIsDegraded() {
    assertThat(moves).isEmpty();
    assertThat(decisions.values())
        .extracting(decision -> decision.report().getDegradation())
        .containsOnly(Degradation.DEGRADATION_NONE);
  }
}
