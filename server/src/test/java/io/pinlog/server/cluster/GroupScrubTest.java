package io.pinlog.server.cluster;

import static io.pinlog.server.cluster.TestCluster.awaitCondition;
import static io.pinlog.server.cluster.TestCluster.callWithRetries;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.v1.DeclareStreamTypeRequest;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.ScrubReport;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.server.group.GroupRuntime;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class GroupScrubTest {
  private static final int GROUP_ID = 1;
  private static final String PART_PROPERTY = "pinlog.scrub.partBytes";

  @AfterEach
  void clearProperty() {
    System.clearProperty(PART_PROPERTY);
  }

  @Test
  void scrubDuringARepairWaitsForItAndVerifiesEveryReplica(@TempDir Path directory)
      throws IOException {
    try (TestCluster cluster = new TestCluster(directory)) {
      cluster.startCluster(3);
      for (long scrubId = 1; scrubId <= 3; scrubId++) {
        TestNode leader = findLeader(cluster);
        TestNode follower =
            cluster.nodes.stream().filter(node -> !node.equals(leader)).findAny().orElseThrow();
        ((GroupRuntime) requireNonNull(follower.node.findGroup(GROUP_ID)))
            .getReplica()
            .reportCorruption(new CorruptDataException("Injected corruption"));

        assertClean(awaitReport(cluster, scrubId));
      }
    }
  }

  /** Only the first part reads anything, because the partition has no records. */
  @Test
  void scrubContinuesAfterAllReplicasRestart(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = new TestCluster(directory)) {
      cluster.startCluster(3);
      Request declaration =
          Request.newBuilder()
              .setGroupId(GROUP_ID)
              .setStoreCommand(
                  StoreCommand.newBuilder()
                      .setDeclareStreamType(
                          DeclareStreamTypeRequest.newBuilder().setStreamType("orders")))
              .build();
      callWithRetries(
          () ->
              requireNonNull(findLeader(cluster).node.findGroup(GROUP_ID))
                  .executeCommands(List.of(declaration))
                  .thenApply(responses -> TestCluster.requireSuccess(responses.getFirst())));
      // A stop flushes the stores.
      restartNodes(cluster);
      System.setProperty(PART_PROPERTY, "1");
      // A scrub ends with its leadership, and the next poll continues it on the new leader.
      awaitCondition()
          .until(
              () -> {
                callWithRetries(
                    () -> findLeader(cluster).createClient().pollGroupScrub(GROUP_ID, 2));
                return cluster.nodes.stream()
                    .allMatch(node -> node.dataDirectory.resolve("scrub").toFile().length() > 0);
              });

      restartNodes(cluster);
      System.clearProperty(PART_PROPERTY);

      ScrubReport resumed = awaitReport(cluster, 2);
      assertClean(resumed);
      assertThat(resumed.getScrubbedBytes()).isZero();
      assertThat(awaitReport(cluster, 3).getScrubbedBytes()).isPositive();
    }
  }

  private static void restartNodes(TestCluster cluster) throws IOException {
    cluster.nodes.forEach(TestNode::stop);
    cluster.startNodes();
    cluster.waitUntilHealthy(3);
  }

  private static void assertClean(ScrubReport report) {
    assertThat(report.getUnverifiedReplicasList()).isEmpty();
    assertThat(report.getUnrepairedProblemsList()).isEmpty();
    assertThat(report.getRepairsList()).isEmpty();
  }

  private static ScrubReport awaitReport(TestCluster cluster, long scrubId) {
    return awaitCondition()
        .until(
            () ->
                callWithRetries(
                    () -> findLeader(cluster).createClient().pollGroupScrub(GROUP_ID, scrubId)),
            ScrubReport::getDone);
  }

  private static TestNode findLeader(TestCluster cluster) {
    return awaitCondition()
        .until(
            () ->
                cluster.nodes.stream()
                    .filter(node -> requireNonNull(node.node.findGroup(GROUP_ID)).isLeader())
                    .findAny(),
            Optional::isPresent)
        .orElseThrow();
  }
}
