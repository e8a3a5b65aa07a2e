package io.pinlog.systemtests.deploy;

import static io.pinlog.client.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.client.DeployClient;
import io.pinlog.local.cluster.LocalCluster;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.systemtests.ClusterExtension;
import io.pinlog.systemtests.worker.AccountClient;
import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

final class NodeReplacementTest {
  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(
          options -> options.setPartitionCount(2).addNodeArguments("--in-process-worker"));

  @Test
  void replacedDiskHasTheRollbackReleaseOnceTheClusterIsHealthy() throws IOException {
    SampleApplication application = new SampleApplication(CLUSTER, "replaced").deployOriginal();
    ByteString first = application.readState().getDeployment().getCurrentRelease();
    DeployClient deploys = new DeployClient(CLUSTER.getClient());
    await(deploys.deployTakeover(application.buildRelease(SampleApplication.REFACTORED)));
    await(deploys.finalizeTakeover("replaced"));

    LocalNode node = CLUSTER.getCluster().getNode(2);
    node.kill();
    MoreFiles.deleteRecursively(node.getDataDirectory());
    node.start();
    CLUSTER.getCluster().waitUntilHealthy();

    String jarName = "releases/" + Hashes.formatHex(first) + ".jar";
    assertThat(node.getDataDirectory().resolve(jarName)).exists();

    assertDeadNodeIsRemovedAfterTheLossOf(jarName);
  }

  private static void assertDeadNodeIsRemovedAfterTheLossOf(String jarName) throws IOException {
    LocalCluster cluster = CLUSTER.getCluster();
    for (LocalNode node : cluster.getNodes()) {
      Files.deleteIfExists(node.getDataDirectory().resolve(jarName));
    }
    LocalNode deadNode = cluster.getNode(1);
    deadNode.kill();
    LocalNode addedNode = cluster.addNode(cluster.getNode(0));
    AccountClient.waitUntil(addedNode::isReady);

    CLUSTER.runCommand("cluster", "remove", deadNode.getAddress()).requireSuccess();

    cluster.waitUntilHealthy();
    assertThat(addedNode.getDataDirectory().resolve(jarName)).doesNotExist();
  }
}
