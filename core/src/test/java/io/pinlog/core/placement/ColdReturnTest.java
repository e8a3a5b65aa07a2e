package io.pinlog.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ColdReturnTest extends LeadershipPolicyFixture {
  @Test
  void coldNodeServesEachPartitionForSecondsBeforeItRequestsTheNext() {
    finishWarmUp(/* cpuPercent= */ 98);
    runFor(20_000);

    assertThat(moves).extracting(Move::targetId).containsExactly(A, A, A);
    assertThat(moves.get(1).timeMs() - moves.get(0).timeMs()).isGreaterThanOrEqualTo(5_000);
    assertThat(moves.get(2).timeMs() - moves.get(1).timeMs()).isGreaterThanOrEqualTo(5_000);
  }

  @Test
  void costThatShowsLateStopsTheReturn() {
    finishWarmUp(/* cpuPercent= */ 98);
    runFor(5_000);
    cpuPercents.put(A, 98);
    runFor(60_000);
    assertThat(moves).hasSize(1);
  }

  @Test
  void nodeThatWasNoBusierThanItsPeersDoesNotWait() {
    finishWarmUp(/* cpuPercent= */ 50);
    runFor(5_000);
    assertThat(moves).hasSize(3);
  }

  @Test
  void delayedLeaderDoesNotWait() {
    finishWarmUp(/* cpuPercent= */ 98);
    delays.put(B, 400L);
    runFor(5_000);
    assertThat(moves).hasSize(3);
  }

  private void finishWarmUp(int cpuPercent) {
    List.of(3, 6, 9).forEach(groupId -> leaderIds.put(groupId, B));
    warmingIds.add(A);
    cpuPercents.putAll(Map.of(A, cpuPercent));
    runFor(10_000);
    cpuPercents.clear();
    warmingIds.clear();
  }
}
