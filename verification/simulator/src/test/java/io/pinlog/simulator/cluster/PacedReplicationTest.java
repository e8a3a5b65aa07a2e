package io.pinlog.simulator.cluster;

import static io.pinlog.simulator.cluster.Scenario.A;
import static io.pinlog.simulator.cluster.Scenario.B;
import static io.pinlog.simulator.cluster.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.pinlog.simulator.cluster.Network.Action;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three paced nodes, of which A leads. All times are simulated. */
class PacedReplicationTest {
  private final Scenario scenario = new Scenario(3);

  @ParameterizedTest
  @ValueSource(longs = {B, C})
  void onlyTheSuccessorGetsEachEntryAtOnce(long successorId) {
    startPacing(successorId);
    Multiset<Long> receiverIds = HashMultiset.create();
    scenario.setFilter(
        (link, _) -> {
          receiverIds.add(link.receiverId());
          return Action.DELIVER;
        });

    proposeWrites(200);

    long otherId = B + C - successorId;
    assertThat(receiverIds.count(successorId)).isBetween(200, 210);
    assertThat(receiverIds.count(otherId)).isLessThan(100);
    assertThat(scenario.getStatus(A).caughtUpMembers()).contains(otherId);
    scenario.runFor(300);
    assertThat(scenario.getStatus(otherId).commitIndex())
        .isEqualTo(scenario.getStatus(A).lastIndex());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deferredFollowerReplacesAPausedOne(boolean isRead) {
    startPacing(B);
    proposeWrites(20);
    scenario.pauseNode(B, 5_000);
    long startMs = scenario.getTimeMillis();

    for (int index = 0; index < 10; index++) {
      scenario.awaitSuccess(
          isRead ? scenario.getReplica(A).awaitReadBarrier() : scenario.proposeWrite(A));
    }

    // One heartbeat period, and then at most one tick of the follower for each write.
    assertThat(scenario.getTimeMillis() - startMs).isLessThan(isRead ? 200 : 700);
  }

  @ParameterizedTest
  @ValueSource(longs = {B, C})
  void successorWinsAfterACrashUnderLoad(long successorId) {
    startPacing(successorId);
    proposeWrites(25);
    scenario.crashNode(A);
    scenario.waitUntil(
        () -> scenario.getStatus(B).leaderReady() || scenario.getStatus(C).leaderReady());
    assertThat(scenario.getStatus(successorId).isLeader()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {B, C})
  void stalledDisksOfBothFollowersCauseNoElection(long successorId) {
    startPacing(successorId);
    long term = scenario.getStatus(A).term();
    for (long nodeId : List.of(B, C)) {
      scenario.cluster.getNode(nodeId).diskStalledUntilMs = scenario.getTimeMillis() + 1_200;
    }
    proposeWrites(150);
    assertThat(scenario.getStatus(A).isLeader()).isTrue();
    assertThat(scenario.getStatus(A).term()).isEqualTo(term);
  }

  private void startPacing(long successorId) {
    for (long nodeId : List.of(A, B, C)) {
      scenario.getProcess(nodeId).host.setPaced(true);
      scenario.getReplica(nodeId).setPreferredSuccessor(successorId);
    }
  }

  private void proposeWrites(int count) {
    for (int index = 0; index < count; index++) {
      var _ = scenario.proposeWrite(A);
      scenario.runFor(10);
    }
  }
}
