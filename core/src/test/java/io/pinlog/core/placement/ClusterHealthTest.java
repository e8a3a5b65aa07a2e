package io.pinlog.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.Protocol;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.NodeStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterHealthTest {
  @Test
  void clusterIsNotHealthyWhileAClockIsContradicted() {
    NodeStatus.Builder node = NodeStatus.newBuilder().setReady(true).setLeadershipEligible(true);
    node.getNodeBuilder().setNodeId(1);
    node.addReplicasBuilder()
        .setGroupId(Protocol.METADATA_GROUP_ID)
        .setServing(true)
        .addVoterNodeIds(1)
        .setConfigurationCommitted(true);
    ClusterMap.Builder map = ClusterMap.newBuilder().addNodes(node.getNode());
    map.addGroupsBuilder().setGroupId(Protocol.METADATA_GROUP_ID).addReplicaNodeIds(1);
    assertThat(ClusterHealth.summarizeStatus(map.build(), List.of(node.build())).getHealthy())
        .isTrue();

    node.setClockContradicted(true);
    assertThat(ClusterHealth.summarizeStatus(map.build(), List.of(node.build())).getHealthy())
        .isFalse();
  }
}
