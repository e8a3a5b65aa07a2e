package io.pinlog.core.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.pinlog.api.FeatureLevels;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ClusterStatus;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.NodeInfo;
import io.pinlog.api.v1.NodeStatus;
import io.pinlog.api.v1.PermitStop;
import io.pinlog.api.v1.ReplicaReport;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Node 1 leads a group of three, and its followers have every pair of states. */
final class VoterStateTest {
  private static final List<Long> NODE_IDS = List.of(1L, 2L, 3L);
  private static final ClusterMap MAP =
      ClusterMap.newBuilder()
          .setFeatureLevel(FeatureLevels.FOURTH_LEVEL)
          .addAllNodes(
              NODE_IDS.stream().map(id -> NodeInfo.newBuilder().setNodeId(id).build()).toList())
          .addGroups(GroupInfo.newBuilder().addAllReplicaNodeIds(NODE_IDS))
          .build();

  @ParameterizedTest
  @EnumSource(VoterState.class)
  void healthAndPermitsCountOnlyHealthyVoters(VoterState second) {
    for (VoterState third : VoterState.values()) {
      NodeStatus.Builder leader = createStatus(1, VoterState.HEALTHY).toBuilder();
      ReplicaReport.Builder report = leader.getReplicasBuilder(0).setServing(true);
      if (second == VoterState.LAGGING) {
        report.addLaggingNodeIds(2);
      }
      if (third == VoterState.LAGGING) {
        report.addLaggingNodeIds(3);
      }
      List<NodeStatus> statuses =
          List.of(leader.build(), createStatus(2, second), createStatus(3, third));
      PermitStop request =
          StopPermits.addObservations(
              MAP, statuses, PermitStop.newBuilder().addNodeIds(2).build(), 0);

      assertThat(new VoterState.Observations(statuses).getState(0, 3)).isEqualTo(third);
      assertThat(ClusterHealth.summarizeStatus(MAP, statuses).getGroups(0).getHealthy())
          .as("healthy with %s and %s", second, third)
          .isEqualTo(
              Set.of(VoterState.DISK_FULL, VoterState.HEALTHY).containsAll(List.of(second, third)));
      // With two full disks, the group refuses new data whether or not the node stops.
      assertThat(
              catchThrowable(() -> StopPermits.applyUpdate(MAP, request, MAP.toBuilder())) == null)
          .as("permit for %s beside %s", second, third)
          .isEqualTo(
              third == VoterState.HEALTHY || (third == VoterState.DISK_FULL && second == third));
    }
  }

  @Test
  void emptyTargetOfAMoveIsNotAwaited() {
    ClusterMap.Builder map = MAP.toBuilder();
    map.getGroupsBuilder(0).setReplicaNodeIds(2, 4).addRetiringNodeIds(3);
    NodeStatus.Builder target = NodeStatus.newBuilder().setReachable(true);
    target.getNodeBuilder().setNodeId(4);
    target.addReplicasBuilder().setTerm(1);

    ClusterStatus status =
        ClusterHealth.summarizeStatus(
            map.addNodes(target.getNode()).build(),
            List.of(
                createStatus(1, VoterState.RECOVERING),
                createStatus(2, VoterState.RECOVERING),
                createStatus(3, VoterState.UNREACHABLE),
                target.build()));

    assertThat(ClusterHealth.describeRemedy(status, 4)).isEmpty();
    assertThat(status.getGroups(0).getAwaitedNodeIdsList()).containsExactly(3L);
  }

  private static NodeStatus createStatus(int nodeId, VoterState state) {
    NodeStatus.Builder status =
        NodeStatus.newBuilder().setNode(MAP.getNodes(nodeId - 1)).setReachable(true);
    ReplicaReport.Builder report =
        status
            .addReplicasBuilder()
            .setLeaderNodeId(1)
            .setConfigurationCommitted(true)
            .addAllVoterNodeIds(NODE_IDS);
    switch (state) {
      case UNREACHABLE -> status.clearReachable().clearReplicas();
      case NO_DATA -> report.clearVoterNodeIds();
      case LOG_DAMAGED -> report.setLogDamaged(true).setRecovering(true);
      case WRITE_BLOCKED -> status.getDiskBuilder().setWriteBlocked(true);
      case RECOVERING -> report.setRecovering(true);
      case DISK_FULL -> status.getDiskBuilder().setFull(true);
      case LAGGING, HEALTHY -> {}
    }
    return status.build();
  }
}
