package io.pinlog.core.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.ClusterMaps;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ClusterMapUpdate;
import io.pinlog.api.v1.NodeInfo;
import io.pinlog.api.v1.NodeStatus;
import io.pinlog.api.v1.PermitStop;
import io.pinlog.api.v1.ReplicaReport;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The control plane's decisions for hundreds of nodes. */
final class LargeClusterTest {
  @ParameterizedTest
  @ValueSource(ints = {400, 1_000})
  void oneZoneMayStopAtOnceAndThenNoOtherNode(int nodeCount) {
    ClusterMap map =
        ModelCluster.createMap(nodeCount, 3, 3).toBuilder()
            .setFeatureLevel(FeatureLevels.FOURTH_LEVEL)
            .build();
    List<NodeStatus> statuses =
        map.getNodesList().stream().map(node -> createStatus(map, node)).toList();
    ClusterMap permitted = permitStop(map, statuses, listZoneNodeIds(map, "zone-0"));

    assertThat(permitted.getNodesList())
        .allMatch(node -> node.getZone().equals("zone-0") == node.hasStopPermit());
    assertThatThrownBy(
            () -> permitStop(permitted, statuses, listZoneNodeIds(map, "zone-1").subList(0, 1)))
        .hasMessageContaining("has a permit");
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 1_000})
  void slowMachinesLoseLeadersButNoReplicaMoves(int nodeCount) {
    ModelCluster cluster = new ModelCluster(nodeCount, 3, 3, 1);
    SplittableRandom random = new SplittableRandom(1);
    for (NodeInfo node : cluster.map.getNodesList()) {
      cluster.cpuCapacities.put(node.getNodeId(), random.nextInt(8) == 0 ? 500L : 1_000L);
    }
    ClusterMap initial = cluster.map;
    cluster.runUntilConverged();

    assertThat(cluster.moveCount).isZero();
    long initialSlowCount = countSlowLeaders(cluster, initial);
    long slowCount = countSlowLeaders(cluster, cluster.map);
    long changedCount =
        IntStream.range(0, initial.getGroupsCount())
            .filter(
                index ->
                    initial.getGroups(index).getReplicaNodeIds(0)
                        != cluster.map.getGroups(index).getReplicaNodeIds(0))
            .count();
    assertThat(slowCount).isLessThan(initialSlowCount * 2 / 3);
    assertThat(changedCount).isLessThan(3 * (initialSlowCount - slowCount));
  }

  private static long countSlowLeaders(ModelCluster cluster, ClusterMap map) {
    return map.getGroupsList().stream()
        .filter(group -> cluster.cpuCapacities.getOrDefault(group.getReplicaNodeIds(0), 0L) == 500)
        .count();
  }

  private static ClusterMap permitStop(ClusterMap map, List<NodeStatus> statuses, List<Long> ids) {
    PermitStop request = PermitStop.newBuilder().addAllNodeIds(ids).build();
    return MapUpdates.applyUpdate(
        map,
        ClusterMapUpdate.newBuilder()
            .setPermitStop(StopPermits.addObservations(map, statuses, request, /* nowMs= */ 1))
            .build());
  }

  private static List<Long> listZoneNodeIds(ClusterMap map, String zone) {
    return map.getNodesList().stream()
        .filter(node -> node.getZone().equals(zone))
        .map(NodeInfo::getNodeId)
        .toList();
  }

  private static NodeStatus createStatus(ClusterMap map, NodeInfo node) {
    NodeStatus.Builder status =
        NodeStatus.newBuilder().setNode(node).setReachable(true).setProcessId(2);
    ClusterMaps.listHostedGroups(map, node.getNodeId())
        .forEach(
            group ->
                status.addReplicas(
                    ReplicaReport.newBuilder()
                        .setGroupId(group.getGroupId())
                        .setLeaderNodeId(group.getReplicaNodeIds(0))
                        .setServing(group.getReplicaNodeIds(0) == node.getNodeId())
                        .addAllVoterNodeIds(group.getReplicaNodeIdsList())));
    return status.build();
  }
}
