package io.pinlog.core.placement;

import static io.pinlog.core.placement.ModelCluster.createMap;
import static io.pinlog.core.placement.ModelCluster.createNode;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.ClusterMaps;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ClusterMapUpdate;
import io.pinlog.api.v1.CompleteMove;
import io.pinlog.api.v1.GroupAssignment;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.InitializeCluster;
import io.pinlog.api.v1.RemoveNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class PlacementTest {
  @ParameterizedTest
  @CsvSource({
    "1,1,3",
    "2,1,3",
    "3,1,3",
    "4,2,3",
    "7,3,5",
    "24,3,3",
    "400,3,3",
    "400,3,5",
    "1000,3,3",
    "1000,1,5"
  })
  void initialMapIsBalancedAndZoneAwareWithFewPeers(
      int nodeCount, int zoneCount, int replicationFactor) {
    ModelCluster cluster = new ModelCluster(nodeCount, zoneCount, replicationFactor, 1);
    ClusterMap map = cluster.map;

    List<GroupInfo> partitions = map.getGroupsList().subList(1, map.getGroupsCount());
    int nextSlot = 0;
    for (GroupInfo partition : partitions) {
      assertThat(partition.getSlots())
          .isEqualTo(Slots.createRange(nextSlot, nextSlot + Slots.COUNT / partitions.size()));
      nextSlot = partition.getSlots().getEnd();
    }
    assertThat(nextSlot).isEqualTo(Slots.COUNT);
    assertThat(
            map.getGroupsList().stream()
                .collect(groupingBy(group -> group.getReplicaNodeIds(0), counting()))
                .values())
        .hasSize(nodeCount)
        .allMatch(leaderCount -> leaderCount >= 2 && leaderCount <= 4);
    cluster.assertReplicasAreSpread();
    assertThat(cluster.getMaxPeerCount()).isLessThanOrEqualTo(12);
    cluster.runUntilConverged();
    assertThat(cluster.map).isSameAs(map);
  }

  @Test
  void initialMapDoesNotDependOnTheNodeOrder() {
    ClusterMap map = createMap(10, 3, 3);

    assertThat(
            InitialPlacement.createMap(
                map.getNodesList().reversed(), InitializeCluster.getDefaultInstance()))
        .isEqualTo(map);
  }

  @ParameterizedTest
  @CsvSource({"4,0,found 4", "3,6,found 6", "3,256,at most 128", "3,-2147483648,found -2147483648"})
  void invalidParametersAreRefused(
      int replicationFactor, int partitionCount, String expectedMessage) {
    InitializeCluster parameters =
        InitializeCluster.newBuilder()
            .setReplicationFactor(replicationFactor)
            .setPartitionCount(partitionCount)
            .build();

    assertThatThrownBy(
            () -> InitialPlacement.createMap(createMap(3, 1, 3).getNodesList(), parameters))
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void drainsKeepZonesAndPeerCounts() {
    ModelCluster cluster = new ModelCluster(120, 3, 3, 1);
    for (int nodeCount = 119; nodeCount >= 90; nodeCount--) {
      cluster.shrinkTo(nodeCount);
      cluster.assertReplicasAreSpread();
      assertThat(cluster.getMaxPeerCount()).isLessThanOrEqualTo(12);
    }
  }

  @Test
  void newIdAtAKnownAddressInheritsExactlyItsReplicas() {
    ClusterMap map = createMap(6, 1, 3);

    ClusterMap updated =
        applyTwice(
            map,
            ClusterMapUpdate.newBuilder().setJoinNode(createNode(2, 1).toBuilder().setNodeId(99)));

    assertThat(ClusterMaps.findNode(updated, 2)).isEmpty();
    assertThat(ClusterMaps.listHostedGroups(updated, 99))
        .allMatch(group -> group.getRetiringNodeIdsList().equals(List.of(2L)))
        .extracting(GroupInfo::getGroupId)
        .isEqualTo(
            ClusterMaps.listHostedGroups(map, 2).stream().map(GroupInfo::getGroupId).toList());
  }

  @Test
  void completionOfAnOutdatedMoveIsIgnored() {
    ClusterMap map =
        applyTwice(
            createMap(4, 1, 3),
            ClusterMapUpdate.newBuilder()
                .setAssignGroup(
                    GroupAssignment.newBuilder().addAllReplicaNodeIds(List.of(2L, 3L, 4L))));
    CompleteMove.Builder move = CompleteMove.newBuilder().setGroupId(0);

    assertThat(
            applyTwice(
                    map, ClusterMapUpdate.newBuilder().setCompleteMove(move.setPlacementVersion(1)))
                .getGroups(0)
                .getRetiringNodeIdsList())
        .containsExactly(1L);
    assertThat(
            applyTwice(
                    map, ClusterMapUpdate.newBuilder().setCompleteMove(move.setPlacementVersion(2)))
                .getGroups(0)
                .getRetiringNodeIdsList())
        .isEmpty();
  }

  @Test
  void removedIdCannotJoinAgain() {
    ClusterMap map =
        applyTwice(
            createMap(3, 1, 3),
            ClusterMapUpdate.newBuilder()
                .setRemoveNode(RemoveNode.newBuilder().setNodeId(3).setLost(true)));

    assertThatThrownBy(
            () -> applyTwice(map, ClusterMapUpdate.newBuilder().setJoinNode(createNode(3, 1))))
        .hasMessageContaining("was removed from the cluster");
  }

  @Test
  void singleNodeCannotGrow() {
    assertThatThrownBy(
            () ->
                applyTwice(
                    createMap(1, 1, 3),
                    ClusterMapUpdate.newBuilder().setJoinNode(createNode(2, 1))))
        .hasMessageContaining("cannot grow");
  }

  /** Also checks that the update is idempotent. */
  private static ClusterMap applyTwice(ClusterMap map, ClusterMapUpdate.Builder update) {
    ClusterMap updated = MapUpdates.applyUpdate(map, update.build());
    assertThat(MapUpdates.applyUpdate(updated, update.build())).isEqualTo(updated);
    return updated;
  }
}
