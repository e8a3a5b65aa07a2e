package io.pinlog.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node C is unavailable, and node A gains the backlog of a partition that has overloaded B. */
final class BacklogSheddingTest extends LeadershipPolicyFixture {
  private static final long LOAD = 100_000;

  @BeforeEach
  void overloadOneSurvivor() {
    IntStream.rangeClosed(1, PARTITION_COUNT).forEach(id -> loads.put(id, LOAD));
    leaderIds.replaceAll((groupId, leaderId) -> leaderId == C ? B : leaderId);
    ineligibleIds.add(C);
    runFor(10_000);
    cpuPercents.put(B, 99);
    delays.put(B, 800L);
    while (moves.isEmpty()) {
      runFor(TICK_MS);
    }
    moves.clear();
    delays.putAll(Map.of(A, 8_000L, B, 0L));
    cpuPercents.putAll(Map.of(A, 99, B, 60));
  }

  @Test
  void growingBacklogMovesToAVoterThatWasSaturatedButHasSpareCpuTimeNow() {
    delays.put(B, 700L);
    growBacklog(5_000);
    assertThat(moves).extracting(Move::targetId).containsExactly(B);
  }

  @Test
  void growingBacklogStaysOnceEveryVoterHasBeenWarmForAMinute() {
    ineligibleIds.clear();
    cpuPercents.put(C, 99);
    slowStandbyIds.addAll(NODE_IDS);
    delays.putAll(Map.of(A, 8_000L, B, 400L, C, 400L));
    runFor(61_000);
    delays.put(B, 0L);
    growBacklog(10_000);
    assertThat(leaderIds).containsEntry(3, A).containsEntry(6, A).containsEntry(9, A);
  }

  @Test
  void constantBacklogStays() {
    runFor(60_000);
    assertThat(moves).isEmpty();
  }

  @Test
  void drainingBacklogStays() {
    for (long delayMillis = 8_000; delayMillis >= 0; delayMillis -= TICK_MS) {
      delays.put(A, delayMillis);
      runFor(TICK_MS);
    }
    assertThat(moves).isEmpty();
  }

  @Test
  void backlogStaysIfItsCauseIsNotTheCpu() {
    cpuPercents.put(A, 40);
    growBacklog(20_000);
    assertThat(moves).isEmpty();
  }

  @Test
  void voterWithADelayOrWithoutSpareCpuTimeGetsNothing() {
    cpuPercents.put(B, 95);
    growBacklog(10_000);
    cpuPercents.put(B, 60);
    delays.put(B, 1_500L);
    growBacklog(10_000);
    assertThat(moves).isEmpty();
  }

  @Test
  void busiestPartitionStays() {
    loads.put(6, 2 * LOAD);
    growBacklog(25_000);
    assertThat(leaderIds).containsEntry(6, A);
    assertThat(leaderIds.values()).containsOnlyOnce(A);
  }

  @Test
  void voterThatIsWarmingUpGetsOnePartitionIfNoWarmOneCanTakeIt() {
    cpuPercents.putAll(Map.of(B, 95, C, 99));
    ineligibleIds.clear();
    warmingIds.add(C);
    growBacklog(20_000);
    assertThat(moves).extracting(Move::targetId).containsExactly(C);
  }

  @Test
  void loadThatNeitherNodeCanCarrySettles() {
    for (long timeMs = 0; timeMs < 20 * 60_000; timeMs += TICK_MS) {
      for (long nodeId : List.of(A, B)) {
        boolean overloaded = leaderIds.values().stream().filter(id -> id == nodeId).count() > 4;
        delays.put(nodeId, overloaded ? delays.getOrDefault(nodeId, 0L) + TICK_MS / 2 : 0);
        cpuPercents.put(nodeId, overloaded ? 99 : 75);
      }
      runFor(TICK_MS);
    }
    assertThat(moves).filteredOn(move -> move.timeMs() > nowMs - 5 * 60_000).hasSizeLessThan(4);
  }

  /** Node A serves half of its load. */
  private void growBacklog(long durationMs) {
    for (long timeMs = 0; timeMs < durationMs; timeMs += TICK_MS) {
      delays.merge(A, TICK_MS / 2, Long::sum);
      runFor(TICK_MS);
    }
  }
}
