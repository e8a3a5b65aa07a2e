package io.pinlog.server.cluster;

import static io.pinlog.server.cluster.TestCluster.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import io.pinlog.api.v1.NodeFile;
import io.pinlog.api.v1.ReplicaReport;
import io.pinlog.storage.wal.ChecksummedFile;
import io.pinlog.storage.wal.DiskDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Combinations of faults from which a cluster recovers without an operator. */
final class ClusterRecoveryTest {
  @TempDir Path directory;
  private TestCluster cluster;

  @BeforeEach
  void createCluster() {
    cluster = new TestCluster(directory);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void nodesRestartGracefullyWhileAThirdIsDown() throws IOException {
    cluster.startCluster(3);
    cluster.nodes.getLast().stop();
    for (TestNode restarted : List.copyOf(cluster.nodes.subList(0, 2))) {
      waitUntilRunningNodesAreReady();
      cluster.writeKeys();
      restarted.stopGracefully();
      restarted.start();
    }
    waitUntilRunningNodesAreReady();
    cluster.assertKeysArePresent();
  }

  @Test
  void startThatFailsLeavesTheRestartTokensToTheNext() throws IOException {
    cluster.startCluster(3);
    cluster.nodes.getLast().stop();
    waitUntilRunningNodesAreReady();
    TestNode restarted = cluster.nodes.get(1);
    restarted.stopGracefully();
    try (ClusterNode failed = ClusterNode.openSilent(restarted.createConfig())) {
      // Only a replica that campaigns names the voters that it waits for.
      awaitCondition()
          .until(
              () ->
                  failed.getNodeStatus().getReplicasList().stream()
                      .allMatch(report -> report.getAwaitedNodeIdsCount() > 0));
    }

    restarted.start();
    waitUntilRunningNodesAreReady();
    cluster.assertKeysArePresent();
  }

  @Test
  void powerFailureAfterAMoveHealsAlthoughOneNodeLosesItsReplicas() throws IOException {
    cluster.startCluster(2);
    TestNode damaged = cluster.addNode();
    cluster.waitUntilHealthy(3);
    ChecksummedFile nodeFile =
        new ChecksummedFile(DiskDirectory.open(damaged.dataDirectory), "node", 1);
    awaitCondition()
        .until(() -> NodeFile.parseFrom(nodeFile.loadContent()).getHeldGroupIdsCount() == 3);
    cluster.nodes.forEach(TestNode::stop);
    MoreFiles.deleteRecursively(damaged.dataDirectory.resolve("wal"));
    MoreFiles.deleteRecursively(damaged.dataDirectory.resolve("groups"));

    cluster.startNodes();
    cluster.waitUntilHealthy(3);
    cluster.assertKeysArePresent();
  }

  @Test
  void stopPermitExcludesOthersUntilItsNodeHasRecovered() throws IOException {
    cluster.startCluster(3);
    List<Long> nodeIds = cluster.nodes.stream().map(node -> node.node.getNodeId()).toList();
    TestNode restarted = cluster.nodes.getLast();
    assertThatThrownBy(() -> setPermitted(nodeIds.subList(0, 2), true))
        .hasMessageContaining("majority of the 3 voters of group 0 to remain, found 1");
    setPermitted(nodeIds.subList(2, 3), true);
    setPermitted(nodeIds.subList(2, 3), true);
    assertThatThrownBy(() -> setPermitted(nodeIds.subList(0, 1), true))
        .hasMessageContaining("permit-stop %016x --cancel".formatted(nodeIds.get(2)));

    restarted.stopGracefully();
    setPermitted(nodeIds.subList(2, 3), false);
    assertThatThrownBy(() -> setPermitted(nodeIds.subList(0, 1), true))
        .hasMessageContaining("is down");
    waitUntilRunningNodesAreReady();
    setPermitted(nodeIds.subList(2, 3), true);

    restarted.start();
    awaitCondition()
        .ignoreExceptionsMatching(error -> error.toString().contains("to remain"))
        .untilAsserted(() -> setPermitted(nodeIds.subList(0, 1), true));
    assertThat(restarted.node.getNodeStatus().getReplicasList())
        .noneMatch(ReplicaReport::getRecovering);
  }

  private void setPermitted(List<Long> nodeIds, boolean permitted) {
    TestCluster.callWithRetries(
        () -> cluster.nodes.getFirst().createClient().setStopPermitted(nodeIds, permitted));
  }

  private void waitUntilRunningNodesAreReady() {
    awaitCondition()
        .until(
            () ->
                cluster.getStatus().getAvailable()
                    && cluster.nodes.stream()
                        .allMatch(node -> node.node == null || node.node.isReady()));
  }
}
