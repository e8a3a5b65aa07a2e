package io.pinlog.server.cluster;

import static io.pinlog.server.cluster.TestCluster.awaitCondition;
import static io.pinlog.server.cluster.TestCluster.callWithRetries;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.ClusterMaps;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.InitializeCluster;
import io.pinlog.api.v1.PlacementSettings;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.Futures;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ClusterPlacementTest {
  private TestCluster cluster;

  @BeforeEach
  void createCluster(@TempDir Path directory) {
    cluster = new TestCluster(directory);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void initializationIncludesTheNodesThatWaitAtItsSeeds() throws IOException {
    cluster.createNodes(5);
    List<String> seedAddresses =
        List.of(cluster.nodes.get(0).address, cluster.nodes.get(1).address);
    cluster.nodes.forEach(node -> node.seedAddresses = seedAddresses);
    cluster.startNodes();
    ClusterClient client = cluster.nodes.getFirst().createClient();
    InitializeCluster.Builder parameters = InitializeCluster.newBuilder().setPartitionCount(2);

    assertThatThrownBy(
            () -> Futures.await(client.initializeCluster(parameters.setMinNodeCount(6).build())))
        .hasMessageContaining("expected 6 running nodes");
    ClusterMap map =
        callWithRetries(() -> client.initializeCluster(parameters.setMinNodeCount(5).build()));

    assertThat(map.getNodesCount()).isEqualTo(5);
    cluster.waitUntilHealthy(5);
    assertThat(cluster.getStatus().getMapVersion()).isEqualTo(1);
  }

  @Test
  void initializationNamesAWaitingNodeThatDoesNotAnswer() throws IOException {
    cluster.createNodes(3);
    List<String> seedAddresses = List.of(cluster.nodes.getFirst().address);
    cluster.nodes.forEach(node -> node.seedAddresses = seedAddresses);
    cluster.startNodes();
    ClusterClient client = cluster.nodes.getFirst().createClient();
    InitializeCluster.Builder parameters = InitializeCluster.newBuilder().setMinNodeCount(4);
    Runnable initializer = () -> Futures.await(client.initializeCluster(parameters.build()));
    TestCluster.awaitCondition()
        .untilAsserted(() -> assertThatThrownBy(initializer::run).hasMessageEndingWith("found 3"));

    cluster.nodes.getLast().stop();
    parameters.setMinNodeCount(3);

    assertThatThrownBy(initializer::run).hasMessageContaining(cluster.nodes.getLast().address);
  }

  @Test
  void unreachableNodeIsReplacedAndGetsReplicasAgainWhenItReturns() throws IOException {
    cluster.startCluster(4);
    TestNode failed =
        cluster.nodes.stream()
            .filter(node -> node.node.findGroup(0) != null)
            .findFirst()
            .orElseThrow();
    long failedId = failed.node.getNodeId();
    callWithRetries(
        () ->
            failed
                .createClient()
                .changeSettings(PlacementSettings.newBuilder().setRepairDelaySeconds(10).build()));

    failed.stop();
    awaitCondition()
        .until(
            () ->
                cluster.getStatus().getGroupsList().stream()
                    .allMatch(
                        group ->
                            group.getHealthy()
                                && !group.getGroup().getReplicaNodeIdsList().contains(failedId)));
    cluster.writeKeys();
    failed.start();

    awaitCondition()
        .until(cluster::getStatus, status -> status.getHealthy() && status.getBalanced());
    assertThat(ClusterMaps.listHostedGroups(failed.node.getClusterMap(), failedId)).hasSize(2);
    cluster.assertKeysArePresent();
  }
}
