package io.pinlog.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.MapDeltas;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ClusterMapDelta;
import io.pinlog.api.v1.ClusterMapUpdate;
import io.pinlog.api.v1.DrainNode;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.NodeInfo;
import io.pinlog.api.v1.RemoveNode;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class MapDeltasTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void deltaTurnsEveryVersionFromItsBaseIntoTheSameMap(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<ClusterMap> maps =
        new ArrayList<>(List.of(ClusterMap.getDefaultInstance(), ModelCluster.createMap(12, 3, 3)));
    while (maps.size() < 40) {
      for (ClusterMapUpdate update : drawUpdates(maps.getLast(), random)) {
        maps.add(MapUpdates.applyUpdate(maps.getLast(), update));
      }
    }

    for (ClusterMap latest : maps) {
      for (ClusterMap base : maps) {
        ClusterMapDelta delta = MapDeltas.createDelta(latest, base.getVersion());
        for (ClusterMap cached : maps) {
          boolean applicable =
              base.getVersion() <= cached.getVersion() && cached.getVersion() < latest.getVersion();
          assertThat(MapDeltas.applyDelta(cached, delta)).isEqualTo(applicable ? latest : cached);
        }
      }
    }
  }

  @Test
  void deltaOfOneChangeIsSmallAndOnlyAppliesToItsCluster() {
    ClusterMap map =
        MapUpdates.applyUpdate(
            ModelCluster.createMap(1_000, 3, 3),
            ClusterMapUpdate.newBuilder().setJoinNode(ModelCluster.createNode(1_001, 3)).build());
    ClusterMapDelta delta = MapDeltas.createDelta(map, 1);
    ClusterMap otherMap = ModelCluster.createMap(3, 3, 3);

    assertThat(delta.getSerializedSize()).isLessThan(100);
    assertThat(MapDeltas.applyDelta(otherMap, delta)).isSameAs(otherMap);
  }

  private static List<ClusterMapUpdate> drawUpdates(ClusterMap map, SplittableRandom random) {
    NodeInfo node = map.getNodes(random.nextInt(map.getNodesCount()));
    GroupInfo group = map.getGroups(random.nextInt(1, 4));
    long newId = 100 + map.getVersion();
    ClusterMapUpdate.Builder update = ClusterMapUpdate.newBuilder();
    switch (random.nextInt(8)) {
      case 0 -> update.setJoinNode(ModelCluster.createNode(newId, 3));
      case 1 -> update.setJoinNode(node.toBuilder().setNodeId(newId));
      case 2 ->
          update.setRemoveNode(RemoveNode.newBuilder().setNodeId(node.getNodeId()).setLost(true));
      case 3, 4 ->
          update.setDrainNode(
              DrainNode.newBuilder()
                  .addNodeIds(map.getNodes(0).getNodeId())
                  .setCancel(map.getNodes(0).getDraining()));
      default -> {
        return PartitionSplits.canSplit(map, group)
            ? List.of(PartitionSplits.createRequest(group))
            : ModelCluster.listCompletions(group);
      }
    }
    return List.of(update.build());
  }
}
