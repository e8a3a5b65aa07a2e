package io.pinlog.core.placement;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.pinlog.api.v1.Degradation;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

final class LeadershipPolicyTest extends LeadershipPolicyFixture {
  @Test
  void lightPartitionsReturnInSmallBatchesDespiteOnesThatAreNotGranted() {
    entriesPerSecond = 2;
    IntStream.rangeClosed(4, 43).forEach(index -> leaderIds.put(3 * index, B));
    laggingGroupIds.addAll(List.of(12, 15, 18, 21));
    runFor(5_000);
    assertThat(moves).hasSize(36);
    for (int index = 4; index < moves.size(); index++) {
      assertThat(moves.get(index).timeMs() - moves.get(index - 4).timeMs())
          .isGreaterThanOrEqualTo(250);
    }
  }

  @Test
  void busyPartitionsOfSeveralLeadersReturnOneAtATimeAndLightestFirst() {
    leaderIds.putAll(Map.of(3, B, 6, C, 9, B));
    loads.putAll(Map.of(3, 3_000L, 6, 2_000L, 9, 1_000L));
    runFor(5_000);
    assertThat(moves).extracting(Move::groupId).containsExactly(9, 6, 3);
    for (int index = 1; index < moves.size(); index++) {
      assertThat(moves.get(index).timeMs() - moves.get(index - 1).timeMs())
          .isGreaterThanOrEqualTo(LeadershipPolicy.OBSERVATION_MS);
    }
  }

  @Test
  void leadershipLeavesASlowNodeOnceAndReturnsAfterItsProbation() {
    linkDelays.put(A, 250L);
    runFor(120_000);
    assertThat(moves).extracting(Move::groupId).containsExactlyInAnyOrder(3, 6, 9);
    assertThat(moves).extracting(Move::targetId).doesNotContain(A);
    assertThat(listDegradations())
        .containsExactly(
            Degradation.DEGRADATION_SLOW,
            Degradation.DEGRADATION_NONE,
            Degradation.DEGRADATION_NONE);
    assertThat(listSuccessorIds(B)).containsOnly(C);

    linkDelays.clear();
    runFor(15_000);
    assertThat(moves).hasSize(3);
    runFor(15_000);
    assertThat(leaderIds).containsAllEntriesOf(Map.of(3, A, 6, A, 9, A));
  }

  /** The fixture has no Raft, so no follower takes a yielded group, as after a slow fsync. */
  @ParameterizedTest
  @MethodSource("listFollowerStates")
  void leaderThatCannotServeTransfersToTheBestVoterThatCan(List<FollowerState> states) {
    runFor(2_000);
    for (int index = 0; index < states.size(); index++) {
      long nodeId = B + index;
      switch (states.get(index)) {
        case WARM -> {}
        case WARMING_UP -> warmingIds.add(nodeId);
        case DRAINING -> stoppingIds.add(nodeId);
        case WITHOUT_WORKER -> ineligibleIds.add(nodeId);
      }
    }
    runFor(2 * TICK_MS);

    ineligibleIds.add(A);
    runFor(LeadershipPolicy.FALLBACK_DELAY_MS + TICK_MS);

    FollowerState best = Collections.min(states);
    for (int groupId : List.of(3, 6, 9)) {
      long leaderId = requireNonNull(leaderIds.get(groupId));
      if (best == FollowerState.WITHOUT_WORKER) {
        assertThat(leaderId).isEqualTo(A);
      } else {
        assertThat(leaderId).isNotEqualTo(A);
        assertThat(states.get((int) (leaderId - B))).isEqualTo(best);
      }
    }
  }

  /** From the best successor to the worst. */
  enum FollowerState {
    WARM,
    WARMING_UP,
    DRAINING,
    WITHOUT_WORKER
  }

  static List<List<FollowerState>> listFollowerStates() {
    return Lists.cartesianProduct(List.of(FollowerState.values()), List.of(FollowerState.values()));
  }

  @Test
  void leaderThatCannotServePrefersAVoterThatIsWarmingUp() {
    runFor(2_000);
    warmingIds.add(B);
    stoppingIds.add(C);
    runFor(1_000);
    assertThat(moves).noneMatch(move -> move.targetId() == B);

    ineligibleIds.add(A);
    runFor(TICK_MS);
    assertThat(leaderIds).containsAllEntriesOf(Map.of(3, B, 6, B, 9, B));
    moves.clear();
    runFor(10_000);
    assertThat(moves).isEmpty();
  }

  @Test
  void nodeThatIsSlowWheneverItLeadsGetsLeadershipLessAndLessOften() {
    for (int second = 0; second < 1_800; second++) {
      linkDelays.put(A, leaderIds.containsValue(A) ? 250L : 0L);
      runFor(1_000);
    }
    assertThat(moves)
        .filteredOn(move -> move.targetId() == A && move.groupId() == 3)
        .hasSizeBetween(1, 7);
  }

  @Test
  void nothingMovesIfAllLinksAreSlowOrTheDelayIsBrief() {
    NODE_IDS.forEach(nodeId -> linkDelays.put(nodeId, 250L));
    runFor(60_000);
    linkDelays.clear();
    runFor(60_000);
    linkDelays.put(A, 2_000L);
    runFor(2_000);
    linkDelays.clear();
    runFor(60_000);
    assertThat(moves).isEmpty();
    assertThat(listDegradations()).containsOnly(Degradation.DEGRADATION_NONE);
  }

  @Test
  void nodeWithAFlappingLinkGetsLeadershipLessAndLessOften() {
    int lossCount = 0;
    for (int period = 0; period < 90; period++) {
      runFor(20_000);
      lossCount += leaderIds.containsValue(A) ? 1 : 0;
      leaderIds.replaceAll((_, leaderId) -> leaderId == A ? B : leaderId);
    }
    assertThat(lossCount).isBetween(2, 9);
  }

  @Test
  void nodeWithVerySlowLinksYieldsAfterThreeSamplesWithoutAStandby() {
    runFor(10_000);
    linkDelays.put(A, 400L);
    runFor(3_000);
    assertThat(getDecision(A).yieldsGroups()).isTrue();
  }

  @Test
  void leaderGrantsNoRequestThatArrivesOverASlowLink() {
    runFor(10_000);
    leaderIds.put(3, B);
    while (getDecision(A).report().getRequestedGroupIdsCount() == 0) {
      laggingGroupIds.add(3);
      runFor(TICK_MS);
    }
    laggingGroupIds.clear();
    linkDelays.put(A, 250L);
    runFor(20_000);
    assertThat(moves).extracting(Move::targetId).doesNotContain(A);
  }

  @Test
  void roundTripsOfAWarmUpCauseNoProbation() {
    leaderIds.putAll(Map.of(3, B, 6, B, 9, C));
    warmingIds.add(A);
    linkDelays.put(A, 250L);
    runFor(30_000);
    warmingIds.clear();
    linkDelays.clear();
    runFor(1_000);
    assertThat(listDegradations()).containsOnly(Degradation.DEGRADATION_NONE);
  }

  @Test
  void lossesThatRestartedPeersExplainCauseNoProbation() {
    for (int restart = 0; restart < 3; restart++) {
      runFor(20_000);
      assertThat(leaderIds).containsValue(A);
      warmingIds.add(B);
      runFor(TICK_MS * 2);
      leaderIds.replaceAll((_, leaderId) -> leaderId == A ? C : leaderId);
      runFor(1_000);
      warmingIds.clear();
      assertThat(listDegradations()).containsOnly(Degradation.DEGRADATION_NONE);
    }
  }

  @Test
  void nodeRequestsNoPartitionFromItsFirstSlowSample() {
    runFor(10_000);
    leaderIds.put(3, B);
    runFor(4_000);
    linkDelays.put(A, 250L);
    runFor(20_000);
    assertThat(moves).extracting(Move::targetId).doesNotContain(A);
  }

  @Test
  void slowNodeLeadsIfNoOtherCan() {
    linkDelays.put(A, 250L);
    runFor(30_000);
    ineligibleIds.addAll(List.of(B, C));
    runFor(1_000);
    assertThat(getDecision(A).yieldsGroups()).isFalse();
  }

  private List<Degradation> listDegradations() {
    return NODE_IDS.stream().map(id -> getDecision(id).report().getDegradation()).toList();
  }

  @Test
  void idlePartitionsReturnAtOnce() {
    entriesPerSecond = 0;
    leaderIds.putAll(Map.of(3, B, 6, C, 9, B));
    runFor(2 * TICK_MS);
    assertThat(moves).hasSize(3);
  }

  @Test
  void nothingReturnsToANodeThatIsColdIneligibleOrOverloaded() {
    leaderIds.putAll(Map.of(3, B, 6, B, 9, B));
    warmingIds.add(A);
    runFor(60_000);
    warmingIds.clear();
    ineligibleIds.add(A);
    runFor(60_000);
    ineligibleIds.clear();
    delays.put(A, 1_000L);
    runFor(60_000);
    assertThat(moves).isEmpty();
  }

  @Test
  void saturatedClusterIsStillBalancedAndThenStable() {
    leaderIds.put(3, B);
    delays.putAll(Map.of(A, 1_000L, B, 3_000L, C, 1_000L));
    cpuPercents.putAll(Map.of(A, 100, B, 100, C, 100));
    runFor(120_000);
    assertThat(moves).extracting(Move::targetId).containsExactly(A);
  }

  @Test
  void partitionThatCannotMoveDoesNotBlockTheOthers() {
    leaderIds.putAll(Map.of(3, B, 6, C));
    laggingGroupIds.add(3);
    runFor(PartitionRequests.TRIAL_TIMEOUT_MS + 5_000);
    assertThat(moves).extracting(Move::groupId).containsExactly(6);
  }

  @Test
  void returnWaitsForAStandbyThatKeepsUpWithCpuTimeToSpare() {
    leaderIds.put(3, B);
    slowStandbyIds.add(A);
    runFor(5_000);
    assertThat(getDecision(A).standbyGroupIds()).containsExactly(3);
    assertThat(getDecision(A).report().getDefersReturns()).isFalse();
    runFor(600_000);
    assertThat(getDecision(A).report().getDefersReturns()).isTrue();
    slowStandbyIds.clear();
    cpuPercents.put(A, 90);
    runFor(600_000);
    assertThat(getDecision(A).standbyGroupIds()).isEmpty();
    assertThat(moves).isEmpty();

    cpuPercents.clear();
    runFor(600_000);
    assertThat(moves).extracting(Move::targetId).containsExactly(A);
    assertThat(getDecision(A).report().getDefersReturns()).isFalse();
  }

  @Test
  void leaderWithALongBacklogReturnsAPartitionWithoutAStandby() {
    leaderIds.put(3, B);
    slowStandbyIds.addAll(NODE_IDS);
    delays.put(B, 1_500L);
    runFor(1_500);
    assertThat(moves).extracting(Move::targetId).containsExactly(A);
  }

  @Test
  void nodeAvoidsTheLoadThatOverloadedItForAGrowingTime() {
    runFor(7_000);
    leaderIds.put(3, C);
    while (moves.size() < 7) {
      delays.put(A, Objects.equals(leaderIds.get(3), A) ? 1_000L : 0L);
      runFor(TICK_MS);
      assertThat(nowMs).isNegative();
    }
    assertThat(moves).extracting(Move::groupId).containsOnly(3);
    assertThat(getIntervalMs(0)).isLessThan(1_500);
    assertThat(getIntervalMs(1)).isBetween(60_000L, 62_000L);
    assertThat(getIntervalMs(3)).isBetween(240_000L, 242_000L);
    assertThat(getIntervalMs(5)).isBetween(960_000L, 962_000L);
  }

  @Test
  void shedPartitionReturnsAsSoonAsTheLoadHasFallen() {
    loads.putAll(Map.of(3, 100_000L, 6, 100_000L, 9, 100_000L));
    shedOnePartition(A);
    runFor(40_000);
    assertThat(moves).isEmpty();
    loads.replaceAll((_, load) -> load / 2);
    runFor(2_000);
    assertThat(moves).extracting(Move::targetId).containsExactly(A);
  }

  @Test
  void backlogThatMovesWithAShedPartitionNeitherReturnsItNorMovesItOn() {
    shedOnePartition(A);
    cpuPercents.put(A, 20);
    delays.put(requireNonNull(leaderIds.get(9)), 10_000L);
    loads.putAll(Map.of(3, 100_000L, 6, 100_000L, 9, 100_000L));
    entriesPerSecond = 1;
    runFor(9_000);
    assertThat(moves).isEmpty();
  }

  @Test
  void partitionIsShedOnlyToAPeerThatItFits() {
    leaderIds.putAll(Map.of(6, B, 9, C));
    loads.put(3, 1_000_000L);
    cpuPercents.putAll(Map.of(A, 100, B, 70, C, 70));
    delays.put(A, 3_000L);
    runFor(10_000);
    assertThat(moves).isEmpty();
    cpuPercents.put(C, 40);
    runFor(2_000);
    assertThat(moves).extracting(Move::targetId).containsExactly(C);
  }

  @Test
  void overloadedNodeShedsToPeersWithoutSpareCpuTimeOnlyUrgentlyAndIfTheyHaveNoDelay() {
    cpuPercents.putAll(Map.of(A, 100, B, 90, C, 90));
    delays.put(A, 1_400L);
    runFor(120_000);
    delays.putAll(Map.of(A, 3_000L, B, 300L, C, 300L));
    runFor(120_000);
    assertThat(moves).isEmpty();

    delays.put(C, 0L);
    runFor(2_500);
    assertThat(moves).extracting(Move::targetId).containsExactly(C);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void saturatedNodeThatWasBusierThanItsPeersRelievesOnlyALeaderWithADelay(boolean sharesCores) {
    leaderIds.put(3, B);
    warmingIds.add(A);
    cpuPercents.putAll(Map.of(A, 98, B, sharesCores ? 98 : 60, C, sharesCores ? 98 : 60));
    // The peers' use then rises with their load, and not with background work.
    runFor(10_000);
    IntStream.rangeClosed(1, PARTITION_COUNT).forEach(groupId -> loads.put(groupId, 100_000L));
    cpuPercents.putAll(Map.of(B, 98, C, 98));
    warmingIds.clear();
    runFor(120_000);
    assertThat(moves).hasSize(sharesCores ? 1 : 0);

    delays.putAll(Map.of(B, 400L, C, 400L));
    runFor(120_000);
    assertThat(moves).extracting(Move::targetId).containsExactly(A);
  }

  @Test
  void stoppingNodeHandsOverAfterStandbysAndAvoidsAPeerThatHasShed() {
    shedOnePartition(B);
    stoppingIds.add(A);
    runFor(500);
    assertThat(getDecision(C).standbyGroupIds()).contains(3, 6, 9);
    assertThat(getDecision(A).yieldsGroups()).isFalse();
    assertThat(moves).isEmpty();
    runFor(6_000);
    assertThat(leaderIds).doesNotContainValue(A);
    assertThat(moves).extracting(Move::targetId).containsOnly(C);
    assertThat(getDecision(A).yieldsGroups()).isTrue();
  }

  @Test
  void stoppingNodeYieldsAfterATimeoutIfNoStandbyKeepsUp() {
    runFor(2_000);
    slowStandbyIds.addAll(NODE_IDS);
    stoppingIds.add(A);
    runFor(LeadershipPolicy.REQUIRED_OFFER_TIMEOUT_MS);
    assertThat(getDecision(A).yieldsGroups()).isFalse();
    runFor(TICK_MS);
    assertThat(getDecision(A).yieldsGroups()).isTrue();
  }

  @Test
  void leaderWhoseReplicaMovesAwayWaitsForAStandbyOrItsTimeout() {
    runFor(2_000);
    retiringGroupIds.add(3);
    runFor(500);
    assertThat(getDecision(B).standbyGroupIds()).containsExactly(3);
    runFor(1_500);
    slowStandbyIds.addAll(NODE_IDS);
    retiringGroupIds.add(6);
    runFor(LeadershipPolicy.REQUIRED_OFFER_TIMEOUT_MS);
    assertThat(moves).extracting(Move::groupId).containsExactly(3);
    runFor(TICK_MS);
    assertThat(moves).extracting(Move::targetId).containsExactly(B, B);
  }

  @Test
  void slowNodeShedsItsPartitionsButNoneToAStoppingPeer() {
    ineligibleIds.add(B);
    runFor(7_000);
    delays.put(A, 1_000L);
    runFor(2_500);
    assertThat(moves).hasSize(1);
    runFor(20_000);
    assertThat(moves).extracting(Move::groupId).containsExactlyInAnyOrder(3, 6, 9);
    assertThat(moves).extracting(Move::targetId).containsOnly(C);
  }

  @Test
  void drainingBacklogOrOneBlockedStreamMovesNothing() {
    for (long delayMillis = 3_000; delayMillis >= 500; delayMillis -= 10) {
      delays.put(A, delayMillis);
      runFor(TICK_MS);
    }
    runFor(60_000);
    assertThat(moves).isEmpty();
  }

  @Test
  void successorsBalanceTheMeasuredLoadAndExcludeColdNodes() {
    loads.putAll(Map.of(3, 5_000_000L, 6, 1_000_000L, 9, 1_000_000L, 1, 2_000_000L));
    runFor(6_000);
    assertThat(listSuccessorIds(A)).containsExactly(C, B, B);
    warmingIds.add(C);
    runFor(2 * TICK_MS);
    assertThat(listSuccessorIds(A)).containsOnly(B);
  }

  @Test
  void successorsAvoidANodeThatLeadsNothingButHasNoCpuTime() {
    leaderIds.putAll(Map.of(2, A, 5, A, 8, A));
    cpuPercents.put(C, 99);
    runFor(6_000);
    assertThat(listSuccessorIds(A)).containsOnly(B);
  }

  @Test
  void nodeWhoseWorkerDiesYieldsAtOnceAlthoughEveryPeerHasABacklog() {
    delays.putAll(Map.of(B, 5_000L, C, 5_000L));
    runFor(2_000);
    ineligibleIds.add(A);
    runFor(TICK_MS);
    assertThat(getDecision(A).yieldsGroups()).isTrue();
  }

  @Test
  void nodeElectedBeforeItsWorkerStartedWaitsForAPeersBacklogForALimitedTime() {
    ineligibleIds.addAll(NODE_IDS);
    runFor(10_000);
    ineligibleIds.remove(B);
    delays.put(B, 5_000L);
    runFor(4_000);
    assertThat(getDecision(A).yieldsGroups()).isFalse();
    runFor(2_000);
    assertThat(getDecision(A).yieldsGroups()).isTrue();
  }

  @Test
  void warmUpRunsOnlyWhileWarmPeersLeadUnderLoad() {
    runFor(TICK_MS);
    assertThat(decideWarmUp(true)).as("leads").isEqualTo(WarmUpPolicy.Action.CANCEL);
    leaderIds.putAll(Map.of(3, B, 6, C, 9, B));
    assertThat(decideWarmUp(false)).isEqualTo(WarmUpPolicy.Action.RUN);
    entriesPerSecond = NodeObservation.UNKNOWN_RATE;
    assertThat(decideWarmUp(false)).as("recovers").isEqualTo(WarmUpPolicy.Action.WAIT);
    entriesPerSecond = 1;
    assertThat(decideWarmUp(false)).as("idle").isEqualTo(WarmUpPolicy.Action.CANCEL);
    assertThat(decideWarmUp(true)).isEqualTo(WarmUpPolicy.Action.RUN);
    ineligibleIds.add(B);
    warmingIds.add(C);
    runFor(TICK_MS);
    assertThat(decideWarmUp(true)).as("no warm peer").isEqualTo(WarmUpPolicy.Action.CANCEL);
  }

  @Test
  void newNodeWarmsUpForTheReplicasThatAreStillToCome() {
    leaderIds.putAll(Map.of(3, B, 6, C, 9, B));
    entriesPerSecond = 20;
    runFor(TICK_MS);
    NodeObservation node = observeNode(A);
    var newNode =
        new NodeObservation(
            A, true, true, 0, 0, 0, node.groups().subList(0, 1), node.peers(), Map.of());
    assertThat(WarmUpPolicy.decideAction(newNode, false)).isEqualTo(WarmUpPolicy.Action.RUN);
  }

  private void shedOnePartition(long nodeId) {
    runFor(7_000);
    delays.put(nodeId, 1_000L);
    runFor(2_000);
    delays.clear();
    assertThat(moves).hasSize(1);
    moves.clear();
  }

  private WarmUpPolicy.Action decideWarmUp(boolean running) {
    return WarmUpPolicy.decideAction(observeNode(A), running);
  }

  private long getIntervalMs(int moveIndex) {
    return moves.get(moveIndex + 1).timeMs() - moves.get(moveIndex).timeMs();
  }
}
