package io.pinlog.simulator.cluster;

import static io.pinlog.simulator.cluster.Scenario.A;
import static io.pinlog.simulator.cluster.Scenario.B;
import static io.pinlog.simulator.cluster.Scenario.C;
import static io.pinlog.simulator.cluster.Scenario.D;
import static io.pinlog.simulator.cluster.Scenario.E;
import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.v1.Response;
import io.pinlog.simulator.cluster.Network.Action;
import io.pinlog.simulator.kernel.SimulatedDirectory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Exhaustive versions of the schedules in which other replicated stores have lost data. */
class PeerFailureTest {
  enum MessageFault {
    DROP,
    DELAY,
    DUPLICATE
  }

  enum Damage {
    FLIPPED_BITS,
    MISSING_SEGMENTS,
    MISSING_STORE,
    OLD_DISK
  }

  @ParameterizedTest
  @EnumSource
  void newLeaderSeesEveryAcknowledgedWriteWhicheverMessageFails(MessageFault fault) {
    int faultIndex = 0;
    while (runLeaderChange(fault, faultIndex)) {
      faultIndex++;
    }
    assertThat(faultIndex).isGreaterThan(10);
  }

  @ParameterizedTest
  @EnumSource
  void damagedMinorityThatCampaignsFirstLosesNothing(Damage damage) throws IOException {
    for (long seed = 1; seed <= 20; seed++) {
      Scenario scenario = new Scenario(5, seed);
      Map<Long, Disk> backups = Map.of(B, scenario.createBackup(B), C, scenario.createBackup(C));
      scenario.connectOnly(A, B, C);
      for (int write = 0; write < 10; write++) {
        scenario.commitWrite(A);
      }
      long commitIndex = scenario.getStatus(A).commitIndex();

      // Only A is sure to have the writes, and the other four are a majority without it.
      scenario.connectOnly(B, C, D, E);
      for (long nodeId : List.of(B, C)) {
        damageNode(scenario, nodeId, damage, backups.get(nodeId));
      }
      for (int attempt = 0; attempt < 50; attempt++) {
        scenario.getReplica(B).startElection();
        scenario.assertNever(
            () ->
                Stream.of(B, C, D, E)
                    .map(scenario::getStatus)
                    .anyMatch(status -> status.isLeader() && status.lastIndex() < commitIndex),
            100);
      }
      scenario.checkRecovery();
    }
  }

  @Test
  void writeOfABareMajoritySurvivesAPowerFailureAtItsAcknowledgement() {
    for (long seed = 1; seed <= 50; seed++) {
      Scenario scenario = new Scenario(3, seed);
      scenario.connectOnly(A, B);
      scenario.commitWrite(A);
      scenario.crashNode(A);
      scenario.restartNode(B);

      scenario.connectOnly(B, C);
      List.of(B, C).forEach(nodeId -> scenario.getProcess(nodeId).host.setLostNodes(Set.of(A)));
      scenario.waitUntil(() -> scenario.getStatus(B).leaderReady());
      scenario.commitWrite(B);

      List.of(A, B, C).forEach(scenario::restartNode);
      scenario.checkRecovery();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replicasAgreeAfterAPowerFailureAtEachDiskOperation(boolean allNodes) {
    for (int operationCount = 0; operationCount < 150; operationCount++) {
      Scenario scenario = new Scenario(3);
      List<Node> nodes =
          (allNodes ? Stream.of(A, B, C) : Stream.of(A)).map(scenario.cluster::getNode).toList();
      for (Node node : nodes) {
        node.disk.logDirectory().remainingOperations = operationCount;
      }

      while (scenario.getProcess(A) != null && scenario.getStatus(A).isLeader()) {
        CompletableFuture<Response> write = scenario.proposeWrite(A);
        scenario.waitUntil(() -> write.isDone() || scenario.getProcess(A) == null);
      }

      nodes.forEach(node -> scenario.restartNode(node.nodeId));
      scenario.checkRecovery();
    }
  }

  /** Returns whether the run had a message with the index {@code faultIndex}. */
  private static boolean runLeaderChange(MessageFault fault, int faultIndex) {
    Scenario scenario = new Scenario(3);
    AtomicInteger messageCount = new AtomicInteger();
    List<Runnable> lateDeliveries = new ArrayList<>();
    scenario.setFilter(
        (link, message) -> {
          if (messageCount.getAndIncrement() != faultIndex) {
            return Action.DELIVER;
          }
          if (fault != MessageFault.DROP) {
            lateDeliveries.add(
                () -> scenario.deliverMessage(link.senderId(), link.receiverId(), message));
          }
          return fault == MessageFault.DUPLICATE ? Action.DELIVER : Action.DROP;
        });

    CompletableFuture<?> earlyWrite = scenario.proposeWrite(A);
    scenario.runFor(1);
    CompletableFuture<?> operations =
        CompletableFuture.allOf(earlyWrite, scenario.getReplica(A).transferLeadership(B));
    scenario.runFor(2);
    CompletableFuture<?> lateWrite = scenario.proposeWrite(A);
    scenario.waitUntil(() -> operations.isDone() && lateWrite.isDone());
    CompletableFuture<?> nextWrite = scenario.proposeWrite(B);
    scenario.waitUntil(nextWrite::isDone);
    scenario.setFilter(null);
    lateDeliveries.forEach(Runnable::run);

    scenario.checkRecovery();
    return messageCount.get() > faultIndex;
  }

  private static void damageNode(Scenario scenario, long nodeId, Damage damage, Disk backup)
      throws IOException {
    Node node = scenario.cluster.getNode(nodeId);
    scenario.crashNode(nodeId);
    scenario.cluster.corruptedNodeIds.add(nodeId);
    SimulatedDirectory log = node.disk.logDirectory();
    switch (damage) {
      case FLIPPED_BITS -> {
        for (int flip = 0; flip < 3; flip++) {
          log.flipBit(scenario.cluster.scheduler);
        }
      }
      case MISSING_SEGMENTS -> {
        for (String name : log.listFiles()) {
          log.deleteFile(name);
        }
      }
      case MISSING_STORE -> node.disk.stores().clear();
      case OLD_DISK -> node.restoreDisk(backup);
    }
    node.startProcess();
  }
}
