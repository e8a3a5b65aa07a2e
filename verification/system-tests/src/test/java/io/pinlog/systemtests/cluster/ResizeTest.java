package io.pinlog.systemtests.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.v1.ClusterStatus;
import io.pinlog.api.v1.ReplicaReport;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.Futures;
import io.pinlog.local.cluster.LocalCluster;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.systemtests.ClusterExtension;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Grows a cluster and then replaces all its first nodes, under load. */
final class ResizeTest {
  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(
          options -> options.setZoneCount(3).addNodeArguments("--in-process-worker"));

  @Test
  void stepsSurviveMovesSplitsAndRemovals() {
    LocalCluster cluster = CLUSTER.getCluster();
    List<LocalNode> firstNodes = cluster.getNodes();
    String firstAddresses = cluster.getAddresses();
    assertThat(
            CLUSTER
                .runCommand("cluster", "configure", "--move-rate", "1")
                .requireSuccess()
                .output())
        .contains("--repair-delay 60 --move-rate 1");
    AuditedLoad.deployCounter(CLUSTER.getClient());

    try (AuditedLoad load = new AuditedLoad(CLUSTER.getClient(), "resize")) {
      firstNodes.forEach(cluster::addNode);
      cluster.waitForNodeCount(6);
      ClusterStatus status = Futures.await(new ClusterClient(CLUSTER.getClient()).getStatus());
      assertThat(status.getGroupsList()).hasSize(17);
      assertThat(status.getNodesList())
          .allSatisfy(
              node ->
                  assertThat(node.getReplicasList())
                      .filteredOn(ReplicaReport::getServing)
                      .hasSizeBetween(2, 3));

      CLUSTER.runCommand("cluster", "remove", firstAddresses).requireSuccess();
      firstNodes.forEach(LocalNode::kill);
      cluster.waitForNodeCount(3);

      load.assertNoViolations();
    }
  }
}
