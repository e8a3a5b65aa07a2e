package io.pinlog.simulator.cluster;

import static io.pinlog.simulator.cluster.Scenario.A;
import static io.pinlog.simulator.cluster.Scenario.B;
import static io.pinlog.simulator.cluster.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.raft.RaftOptions;
import io.pinlog.raft.Role;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An election needs two syncs in a row, which can together exceed every election timeout. */
final class SlowSyncElectionTest {
  private static final int SEED_COUNT = 20;
  private static final List<Long> VOTER_IDS = List.of(A, B, C);

  @ParameterizedTest
  @CsvSource({"400,400", "1500,1500", "0,1500", "1500,0"})
  void survivorsElectALeaderWithinAFewTerms(long firstDelayMs, long secondDelayMs) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Scenario scenario = createScenario(seed, 0, firstDelayMs, secondDelayMs);
      long term = scenario.getStatus(A).term();

      scenario.crashNode(A);

      scenario.waitUntil(
          () -> scenario.getStatus(B).leaderReady() || scenario.getStatus(C).leaderReady());
      assertThat(scenario.getStatus(B).term()).as("seed %d", seed).isLessThanOrEqualTo(term + 3);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {200, 400, 800})
  void transferOfABusyGroupReachesItsTargetInOneTerm(long delayMs) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Scenario scenario = createScenario(seed, delayMs, delayMs, delayMs);
      long term = scenario.getStatus(A).term();

      scenario.getReplica(A).transferLeadership(B);

      writeUntil(scenario, () -> scenario.getStatus(B).leaderReady());
      assertThat(scenario.getStatus(B).term()).as("seed %d", seed).isEqualTo(term + 1);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {400, 800})
  void splitVoteWaitsForTheThirdVoter(long delayMs) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Scenario scenario = createScenario(seed, delayMs, delayMs, delayMs);
      long term = scenario.getStatus(A).term();
      scenario.connectOnly();
      scenario.runFor(5_000);

      scenario.setFilter(null);

      scenario.waitUntil(
          () -> VOTER_IDS.stream().anyMatch(id -> scenario.getStatus(id).leaderReady()));
      assertThat(scenario.getStatus(B).term()).as("seed %d", seed).isLessThanOrEqualTo(term + 2);
    }
  }

  @Test
  void candidateThatReceivesNothingDoesNotPreventAnElection() {
    Scenario scenario = new Scenario(3);
    scenario.getReplica(A).transferLeadership(B);
    scenario.waitUntil(() -> scenario.getStatus(B).role() == Role.CANDIDATE);

    scenario.deliverOnly((link, _) -> link.receiverId() != B);

    long term = scenario.getStatus(B).term();
    scenario.waitUntil(
        () ->
            VOTER_IDS.stream()
                .map(scenario::getStatus)
                .anyMatch(status -> status.leaderReady() && status.term() > term));
  }

  @Test
  void oldStallDoesNotProlongAFailingTransfer() {
    Scenario scenario = createScenario(0, 800, 800, 800);
    scenario.runFor(10_000);
    VOTER_IDS.forEach(id -> scenario.cluster.getNode(id).logDelayMs = 0);
    scenario.crashNode(B);
    scenario.getReplica(A).transferLeadership(B);

    scenario.runFor(RaftOptions.DEFAULT.maxElectionMs());
    CompletableFuture<?> write = scenario.proposeWrite(A);
    scenario.runFor(RaftOptions.DEFAULT.heartbeatMs());

    assertThat(write).isCompleted();
  }

  /** Returns a scenario in which {@code A} leads, and every log is being synced. */
  private static Scenario createScenario(int seed, long... delaysMs) {
    Scenario scenario = new Scenario(3, seed);
    for (int index = 0; index < delaysMs.length; index++) {
      scenario.cluster.getNode(VOTER_IDS.get(index)).logDelayMs = delaysMs[index];
    }
    long endMs = scenario.getTimeMillis() + 4_000 + 50L * seed;
    writeUntil(scenario, () -> scenario.getTimeMillis() >= endMs);
    return scenario;
  }

  private static void writeUntil(Scenario scenario, BooleanSupplier condition) {
    for (int round = 0; round < 400 && !condition.getAsBoolean(); round++) {
      scenario.proposeWrite(A);
      scenario.runFor(50);
    }
    assertThat(condition.getAsBoolean()).as("condition within 20 s").isTrue();
  }
}
