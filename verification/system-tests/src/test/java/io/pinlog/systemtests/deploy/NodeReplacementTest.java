package io.pinlog.systemtests.deploy;

import static io.pinlog.client.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.client.DeployClient;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.systemtests.ClusterExtension;
import java.io.IOException;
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

    assertThat(node.getDataDirectory().resolve("releases/" + Hashes.formatHex(first) + ".jar"))
        .exists();
  }
}
