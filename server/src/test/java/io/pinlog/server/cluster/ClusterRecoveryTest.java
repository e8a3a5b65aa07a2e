package io.pinlog.server.cluster;

import static io.pinlog.server.cluster.TestCluster.awaitCondition;

import com.google.common.io.MoreFiles;
import io.pinlog.api.v1.NodeFile;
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

  private void waitUntilRunningNodesAreReady() {
    awaitCondition()
        .until(
            () ->
                cluster.getStatus().getAvailable()
                    && cluster.nodes.stream()
                        .allMatch(node -> node.node == null || node.node.isReady()));
  }
}
