package io.pinlog.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.ClusterMaps;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ClusterMapUpdate;
import io.pinlog.api.v1.PermitStop;
import io.pinlog.api.v1.PlacementSettings;
import io.pinlog.api.v1.StopPermit;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The bounds count the messages, bytes and connections of the control tree, sent and received. */
final class ControlPlaneSimulationTest {
  @ParameterizedTest
  @ValueSource(ints = {10, 100, 1_000})
  void idleCostOfTheBusiestNodeDoesNotGrow(int nodeCount) {
    ControlPlaneSimulation cluster = startCluster(nodeCount);

    cluster.runForSeconds(10);

    assertCost(cluster, 10, 12, 12);
    assertThat(cluster.map.getVersion()).isEqualTo(1);
  }

  @Test
  void changeReachesEveryNodeWithinASecondAndDespiteLoss() {
    ControlPlaneSimulation cluster = startCluster(1_000);

    setRepairDelay(cluster, 100);
    assertThat(cluster.runUntil(cluster::isMapCurrentEverywhere)).isLessThanOrEqualTo(1_000);
    cluster.lossProbability = 0.1;
    setRepairDelay(cluster, 200);
    assertThat(cluster.runUntil(cluster::isMapCurrentEverywhere)).isLessThanOrEqualTo(10_000);

    assertThat(cluster.nodes.values()).allMatch(node -> node.map.equals(cluster.map));
  }

  @Test
  void lossOfTheLeadersZoneMovesNothingAndDetachesNoOtherNode() {
    ControlPlaneSimulation cluster = startCluster(1_000);
    long leaderId = cluster.map.getGroups(0).getReplicaNodeIds(0);

    cluster.nodes.keySet().stream().filter(id -> id % 3 == leaderId % 3).forEach(cluster::stopNode);
    setRepairDelay(cluster, 10);
    cluster.runForSeconds(30);

    assertCost(cluster, 30, 12, 12);
    assertThat(cluster.isMapCurrentEverywhere()).isTrue();
    assertThat(cluster.countReportedNodes()).isEqualTo(cluster.listRunningNodes().size());
    // The zone returns over several seconds.
    for (long maxNodeId = 200; maxNodeId <= 1_000; maxNodeId += 200) {
      LongStream.rangeClosed(1, maxNodeId)
          .forEach(id -> cluster.nodes.get(id).running |= id != leaderId);
      cluster.runForSeconds(1);
    }
    cluster.runUntil(() -> cluster.countReportedNodes() == 999);
    assertThat(cluster.map.getVersion()).isEqualTo(2);
  }

  @Test
  void onlyTheReplicasOfStoppedInnerNodesAreRebuilt() {
    ControlPlaneSimulation cluster = startCluster(1_000);
    ClusterMap initialMap = cluster.map;
    setRepairDelay(cluster, 10);
    // The first node of a zone, two of its children and a grandchild.
    Set<Long> stoppedIds = Set.of(3L, 6L, 9L, 30L);

    stoppedIds.forEach(cluster::stopNode);
    cluster.runForSeconds(10);
    assertThat(cluster.map.getGroupsList()).isEqualTo(initialMap.getGroupsList());
    cluster.runUntil(
        () ->
            stoppedIds.stream()
                .allMatch(id -> ClusterMaps.listHostedGroups(cluster.map, id).isEmpty()));

    assertThat(cluster.countReportedNodes()).isEqualTo(996);
    assertThat(cluster.map.getGroupsList())
        .filteredOn(group -> group.getPlacementVersion() > 1)
        .hasSizeBetween(24, 32);
    cluster.runForSeconds(5);
    assertCost(cluster, 5, 60, 45);
  }

  @Test
  void stopPermitPostponesTheReplacement() {
    ControlPlaneSimulation cluster = startCluster(12);
    cluster.applyUpdate(
        ClusterMapUpdate.newBuilder()
            .setPermitStop(
                PermitStop.newBuilder()
                    .addNodeIds(9)
                    .setMapVersion(cluster.map.getVersion())
                    .addPermits(StopPermit.newBuilder().setProcessId(7)))
            .build());

    List.of(9L, 12L).forEach(cluster::stopNode);
    cluster.runForSeconds(120);
    assertThat(ClusterMaps.listHostedGroups(cluster.map, 12)).isEmpty();
    assertThat(ClusterMaps.listHostedGroups(cluster.map, 9)).isNotEmpty();

    cluster.runForSeconds(450);
    cluster.runForSeconds(450);
    assertThat(ClusterMaps.listHostedGroups(cluster.map, 9)).isEmpty();
  }

  @Test
  void rollingRestartMovesNothing() {
    ControlPlaneSimulation cluster = startCluster(100);
    setRepairDelay(cluster, 30);

    for (long nodeId : cluster.nodes.keySet()) {
      cluster.stopNode(nodeId);
      cluster.runForSeconds(15);
      cluster.nodes.get(nodeId).running = true;
    }

    assertThat(cluster.map.getVersion()).isEqualTo(2);
  }

  @Test
  void growthFromThreeToAThousandNodesHasABoundedCost() {
    ControlPlaneSimulation cluster = startCluster(3);
    while (cluster.nodes.size() < 1_000) {
      cluster.addNode();
    }

    long version;
    do {
      version = cluster.map.getVersion();
      cluster.runForSeconds(20);
      assertCost(cluster, 20, 50, 20);
    } while (cluster.map.getVersion() != version);

    assertThat(cluster.map.getGroupsCount()).isEqualTo(2_049);
    assertThat(cluster.nodes)
        .allSatisfy(
            (id, node) ->
                assertThat(ClusterMaps.listHostedGroups(node.map, id)).hasSizeBetween(5, 8));
  }

  private static ControlPlaneSimulation startCluster(int nodeCount) {
    ControlPlaneSimulation cluster = new ControlPlaneSimulation(nodeCount);
    assertThat(cluster.runUntil(() -> cluster.countReportedNodes() == nodeCount))
        .isLessThan(10_000);
    return cluster;
  }

  private static void setRepairDelay(ControlPlaneSimulation cluster, int seconds) {
    cluster.applyUpdate(
        ClusterMapUpdate.newBuilder()
            .setChangeSettings(PlacementSettings.newBuilder().setRepairDelaySeconds(seconds))
            .build());
  }

  private static void assertCost(
      ControlPlaneSimulation cluster,
      int seconds,
      int maxMessagesPerSecond,
      int maxConnectionCount) {
    for (ControlPlaneSimulation.Node node : cluster.listRunningNodes()) {
      assertThat(node.messageCount / seconds).isLessThanOrEqualTo(maxMessagesPerSecond);
      assertThat(node.connectedIds).hasSizeLessThanOrEqualTo(maxConnectionCount);
      assertThat(node.byteCount / seconds).isLessThan(250L * cluster.nodes.size());
    }
  }
}
