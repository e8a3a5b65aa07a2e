package io.pinlog.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node A has the slow machine. */
final class SlowMachineTest extends LeadershipPolicyFixture {
  private static final List<Integer> OWN_GROUP_IDS = List.of(3, 6, 9);
  private static final long LOAD = 100_000;

  @BeforeEach
  void runOrdinaryLoad() {
    setAllLoads(LOAD);
    runFor(10_000);
  }

  @Test
  void growingBacklogMovesHalfOfThePartitionsWithinASecondWhileAReplayKeepsThePeersBusy() {
    slowStandbyIds.addAll(NODE_IDS);
    NODE_IDS.forEach(nodeId -> cpuPercents.put(nodeId, 99));
    runFor(5_000);
    assertThat(moves).isEmpty();

    growBacklog(A, 1_000);

    assertThat(moves).extracting(Move::targetId).containsExactlyInAnyOrder(B, C);
    growBacklog(A, 1_500);
    assertThat(leaderIds).doesNotContainValue(A);
  }

  @Test
  void backlogOfASinglePauseMovesNothing() {
    cpuPercents.put(A, 99);
    for (long delayMillis = 900; delayMillis >= 0; delayMillis -= 100) {
      delays.put(A, delayMillis);
      runFor(TICK_MS);
    }
    assertThat(moves).isEmpty();
  }

  @Test
  void burstThatDelaysEveryNodeMovesNothing() {
    setAllLoads(3 * LOAD);
    NODE_IDS.forEach(nodeId -> cpuPercents.put(nodeId, 99));
    for (long timeMs = 0; timeMs < 30_000; timeMs += TICK_MS) {
      delays.putAll(Map.of(A, timeMs, B, timeMs / 3, C, timeMs / 3));
      runFor(TICK_MS);
    }
    assertThat(moves).isEmpty();
  }

  @Test
  void burstThatDelaysOneNodeMovesOnePartitionWhoseBacklogDoesNotMoveOn() {
    setAllLoads(3 * LOAD);
    NODE_IDS.forEach(nodeId -> cpuPercents.put(nodeId, 99));
    growBacklog(A, 1_500);
    assertThat(moves).hasSize(1);

    delays.clear();
    growBacklog(moves.getFirst().targetId(), 3_000);

    assertThat(moves).hasSize(1);
  }

  @Test
  void returnedPartitionThatHadNoBacklogAndOverloadsTheNodeIsShedWithoutAStandby() {
    leaderIds.put(3, B);
    while (moves.isEmpty()) {
      runFor(TICK_MS);
    }
    slowStandbyIds.addAll(NODE_IDS);
    cpuPercents.put(A, 99);
    delays.put(A, 450L);

    runFor(3_000);

    assertThat(moves).extracting(Move::targetId).startsWith(A).containsAnyOf(B, C);
  }

  @Test
  void machineThatAnOrdinaryLoadSaturatesGivesUpItsPartitionsUntilItHasSpareCpuTime() {
    hasFourthNode = true;
    policies.remove(A);
    cpuPercents.put(A, 95);
    runFor(50_000);
    assertThat(moves).extracting(Move::groupId).containsExactlyInAnyOrderElementsOf(OWN_GROUP_IDS);

    NODE_IDS.forEach(nodeId -> cpuPercents.put(nodeId, 99));
    delays.put(B, 400L);
    runFor(1_500);
    delays.clear();
    runFor(300_000);
    assertThat(leaderIds).doesNotContainValue(A);
    assertThat(listSuccessorIds(B)).containsOnly(C);

    cpuPercents.clear();
    runFor(20_000);
    assertThat(leaderIds).containsAllEntriesOf(Map.of(3, A, 6, A, 9, A));
  }

  @Test
  void oneOfThreeNodesIsNotMarkedForItsDelay() {
    policies.clear();
    NODE_IDS.forEach(nodeId -> cpuPercents.put(nodeId, 95));
    runFor(5_000);
    delays.put(A, 450L);
    runFor(10_000);
    assertThat(getDecision(A).report().getSlowMachine()).isFalse();
  }

  @Test
  void backgroundWorkOfOneNodeMovesNothing() {
    cpuPercents.put(A, 99);
    runFor(300_000);
    assertThat(moves).isEmpty();
  }

  @Test
  void machineThatKeepsHavingADelayLeadsNothingAlthoughAllCoresAreEquallyBusy() {
    hasFourthNode = true;
    OWN_GROUP_IDS.forEach(groupId -> loads.put(groupId, LOAD * 4 / 5));
    policies.clear();
    NODE_IDS.forEach(nodeId -> cpuPercents.put(nodeId, 95));
    runFor(5_000);
    delays.put(A, 450L);
    runFor(5_000);
    assertThat(leaderIds).doesNotContainValue(A);

    delays.clear();
    runFor(300_000);
    assertThat(moves).hasSize(3);
  }

  @Test
  void slowMachineThatIsElectedPrefersAPeerThatIsWarmingUp() {
    hasFourthNode = true;
    policies.remove(A);
    cpuPercents.put(A, 95);
    runFor(50_000);
    ineligibleIds.add(B);
    warmingIds.add(C);
    leaderIds.replaceAll((_, _) -> A);

    growBacklog(A, 1_000);

    assertThat(leaderIds.values()).containsOnly(C);
  }

  @Test
  void machineWhoseCpuTimeIsStolenHandsOverAfterStandbysAndLeads15SecondsAfterItsRecovery() {
    stolenPercents.put(A, 50);
    runFor(60_000);
    stolenPercents.put(A, 55);
    runFor(500);
    assertThat(moves).isEmpty();
    runFor(4_000);
    assertThat(leaderIds).doesNotContainValue(A);
    assertThat(moves).extracting(Move::targetId).contains(B, C);
    assertThat(listSuccessorIds(B)).containsOnly(C);

    stolenPercents.put(A, 45);
    runFor(300_000);
    stolenPercents.put(A, 40);
    runFor(14_000);
    assertThat(moves).hasSize(3);
    runFor(10_000);
    assertThat(leaderIds).containsAllEntriesOf(Map.of(3, A, 6, A, 9, A));
  }

  @Test
  void stolenCpuTimeMovesNothingIfThePeersLoseTheirsToo() {
    stolenPercents.putAll(Map.of(B, 30, C, 30));
    runFor(TICK_MS);
    stolenPercents.put(A, 60);
    runFor(60_000);
    assertThat(moves).isEmpty();
  }

  @Test
  void slowMachineTakesBackAPartitionThatKeepsOverloadingAPeer() {
    stolenPercents.put(A, 55);
    runFor(10_000);
    assertThat(leaderIds).doesNotContainValue(A);
    delays.putAll(Map.of(B, 2_000L, C, 2_000L));
    runFor(15_000);
    assertThat(leaderIds).containsValue(A);
  }

  @Test
  void idleMachineWhoseCpuTimeWasStolenRelievesASaturatedLeaderIfNoOtherCan() {
    hasFourthNode = true;
    stolenPercents.put(A, 55);
    runFor(10_000);
    stolenPercents.clear();
    cpuPercents.putAll(Map.of(A, 30, B, 99, C, 99));
    slowStandbyIds.addAll(NODE_IDS);
    leaderIds.replaceAll((groupId, _) -> groupId == 2 ? C : B);
    policies.remove(C);
    runFor(3_000);
    moves.clear();

    growBacklog(B, 1_800);

    assertThat(moves).extracting(Move::targetId).containsOnly(A);
  }

  private void setAllLoads(long bytesPerSecond) {
    IntStream.rangeClosed(1, PARTITION_COUNT).forEach(id -> loads.put(id, bytesPerSecond));
  }

  /** The node serves a quarter of its load. */
  private void growBacklog(long nodeId, long durationMs) {
    long initialDelayMs = moves.isEmpty() ? 0 : 500;
    for (long timeMs = TICK_MS; timeMs <= durationMs; timeMs += TICK_MS) {
      delays.put(nodeId, initialDelayMs + timeMs * 3 / 4);
      runFor(TICK_MS);
    }
  }
}
