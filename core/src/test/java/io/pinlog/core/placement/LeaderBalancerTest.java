package io.pinlog.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class LeaderBalancerTest {
  @Test
  void leadershipThatKeepsReturningIsTransferredEverLessOften() {
    assertThat(listTransferTimes(_ -> true, _ -> true))
        .startsWith(500L, 1_600L, 3_700L, 7_800L, 15_900L, 32_000L, 48_100L, 64_200L);
  }

  @Test
  void unstableNodeGetsNoLeadership() {
    assertThat(listTransferTimes(millis -> millis % 500 != 0, _ -> true)).isEmpty();
  }

  @Test
  void transferWaitsForCatchUpAndTheDelayResets() {
    assertThat(listTransferTimes(millis -> millis % 200_000 <= 900, millis -> millis >= 900))
        .containsExactly(900L, 200_500L);
  }

  @Test
  void busyGroupsReturnInOrderOfRank() {
    assertThat(getPacedTransferTime(3, 0)).isEqualTo(500);
    assertThat(getPacedTransferTime(2, 100)).isEqualTo(3_000);
    assertThat(getPacedTransferTime(1, 2_000)).isEqualTo(2_000);
    assertThat(getPacedTransferTime(2, 2_000)).isEqualTo(4_000);
    assertThat(getPacedTransferTime(2, 1_000_000)).isEqualTo(4_000);
  }

  @Test
  void backlogPostponesThePacingForALimitedTime() {
    assertThat(getTransferTimeWithBacklog(3_000)).isEqualTo(4_000);
    assertThat(getTransferTimeWithBacklog(60_000)).isEqualTo(21_000);
  }

  @Test
  void backlogAfterALongCatchUpStillPostponesTheTransfer() {
    LeaderBalancer balancer = new LeaderBalancer();
    assertThat(balancer.pollTransfer(1, true, false, false, 0, 0)).isFalse();
    assertThat(balancer.pollTransfer(1, true, true, true, 0, 30_000)).isFalse();
    assertThat(balancer.pollTransfer(1, true, true, false, 0, 30_100)).isTrue();
  }

  private static long getTransferTimeWithBacklog(long backlogEndMillis) {
    LeaderBalancer balancer = new LeaderBalancer();
    return LongStream.range(0, 60_000)
        .filter(
            millis ->
                balancer.pollTransfer(1, true, true, millis < backlogEndMillis, 1_000, millis))
        .findFirst()
        .orElseThrow();
  }

  private static long getPacedTransferTime(int groupRank, int commandsPerSecond) {
    LeaderBalancer balancer = new LeaderBalancer();
    long pacingMillis = LeaderBalancer.computePacingMillis(groupRank, commandsPerSecond);
    return LongStream.range(0, 60_000)
        .filter(millis -> balancer.pollTransfer(1, true, true, false, pacingMillis, millis))
        .findFirst()
        .orElseThrow();
  }

  private static List<Long> listTransferTimes(LongPredicate eligible, LongPredicate caughtUp) {
    LeaderBalancer balancer = new LeaderBalancer();
    return LongStream.iterate(0, millis -> millis < 300_000, millis -> millis + 100)
        .filter(
            millis ->
                balancer.pollTransfer(
                    1, eligible.test(millis), caughtUp.test(millis), false, 0, millis))
        .boxed()
        .toList();
  }
}
