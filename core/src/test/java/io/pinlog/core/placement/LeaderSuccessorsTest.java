package io.pinlog.core.placement;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.NodeInfo;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class LeaderSuccessorsTest {
  @ParameterizedTest
  @CsvSource({"3, 4", "4, 3", "5, 5", "6, 4", "7, 4", "8, 3", "64, 3"})
  void partitionsOfAFailedNodeSpreadOverItsPeers(int nodeCount, int maxLeaderCount) {
    ClusterMap map = ModelCluster.createMap(nodeCount, 1, 3);
    Map<Integer, Long> successorIds = LeaderSuccessors.planSuccessors(map);
    List<GroupInfo> partitions = map.getGroupsList().subList(1, map.getGroupsCount());

    for (NodeInfo failed : map.getNodesList()) {
      Map<Long, Integer> leaderCounts = new HashMap<>();
      for (GroupInfo partition : partitions) {
        long leaderId =
            partition.getReplicaNodeIds(0) == failed.getNodeId()
                ? requireNonNull(successorIds.get(partition.getGroupId()))
                : partition.getReplicaNodeIds(0);
        assertThat(partition.getReplicaNodeIdsList()).contains(leaderId);
        leaderCounts.merge(leaderId, 1, Integer::sum);
      }
      assertThat(leaderCounts).doesNotContainKey(failed.getNodeId());
      assertThat(leaderCounts.values()).allMatch(count -> count <= maxLeaderCount);
    }
  }

  @Test
  void singleNodeHasNoSuccessors() {
    assertThat(LeaderSuccessors.planSuccessors(ModelCluster.createMap(1, 1, 3))).isEmpty();
  }
}
