package io.pinlog.core.placement;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.NodeInfo;
import io.pinlog.api.v1.NodeReport;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes 1 to 3 have the metadata group, and node 1 leads it. */
final class ControlTreeTest {
  private static final long NODE_COUNT = 5;

  private long nowMs;

  @ParameterizedTest
  @ValueSource(longs = {2, 3, 4, 5})
  void nodeWithoutALinkToTheLeaderStillReports(long cutId) {
    ClusterMap.Builder builder =
        ClusterMap.newBuilder()
            .addGroups(GroupInfo.newBuilder().addAllReplicaNodeIds(List.of(1L, 2L, 3L)));
    List<Long> nodeIds = LongStream.rangeClosed(1, NODE_COUNT).boxed().toList();
    nodeIds.forEach(id -> builder.addNodes(NodeInfo.newBuilder().setNodeId(id)));
    ClusterMap map = builder.build();
    Map<Long, ControlTree> trees = new TreeMap<>();
    for (long nodeId : nodeIds) {
      ControlTree.Sender sender =
          (peerId, gossip) -> {
            boolean isConnected = nodeId != cutId || peerId != 1;
            if (isConnected && gossip.hasReport()) {
              requireNonNull(trees.get(peerId)).onReport(nodeId, gossip.getReport(), map, nowMs);
            }
            return isConnected;
          };
      trees.put(nodeId, new ControlTree(nodeId, sender));
    }

    for (; nowMs < 10_000; nowMs += ControlTree.REPORT_INTERVAL_MS) {
      trees.forEach(
          (nodeId, tree) ->
              tree.sendReport(
                  map,
                  NodeReport.newBuilder().setNodeId(nodeId).build(),
                  nodeId <= 3 && nodeId != cutId ? 1 : 0,
                  nowMs));
    }

    assertThat(requireNonNull(trees.get(1L)).collectReports(nowMs)).containsOnlyKeys(nodeIds);
  }
}
