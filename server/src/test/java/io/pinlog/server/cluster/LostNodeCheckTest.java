package io.pinlog.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.NodeInfo;
import io.pinlog.api.v1.NodeStatus;
import io.pinlog.api.v1.ReplicaReport;
import io.pinlog.core.placement.VoterState;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A group moves from the nodes 1, 2 and 3 to the nodes 1, 2 and 4. Node 3 is already lost. */
final class LostNodeCheckTest {
  private static final String REFUSAL = "of the 3 replicas of group 1 to remain, found 1";
  private static final ClusterMap MAP =
      ClusterMap.newBuilder()
          .addAllNodes(Stream.of(1L, 2L, 4L).map(LostNodeCheckTest::createNode).toList())
          .addGroups(
              GroupInfo.newBuilder()
                  .setGroupId(1)
                  .addAllReplicaNodeIds(List.of(1L, 2L, 4L))
                  .addRetiringNodeIds(3))
          .build();

  @Test
  void aLearnerDoesNotCountTowardsTheMajority() {
    assertThatThrownBy(() -> checkLoss(1, createReport(1L, 2L, 3L))).hasMessageContaining(REFUSAL);
    assertThatCode(() -> checkLoss(4, createReport(1L, 2L, 3L))).doesNotThrowAnyException();
  }

  @Test
  void aJointConfigurationNeedsBothMajorities() {
    ReplicaReport.Builder joint =
        createReport(1L, 2L, 3L, 4L).setAddedVoterNodeId(4).setRemovedVoterNodeId(3);

    assertThatThrownBy(() -> checkLoss(1, joint)).hasMessageContaining(REFUSAL);
    assertThatCode(() -> checkLoss(4, joint)).doesNotThrowAnyException();
  }

  @Test
  void aReplacedVoterNoLongerCounts() {
    assertThatCode(() -> checkLoss(1, createReport(1L, 2L, 4L))).doesNotThrowAnyException();
  }

  @Test
  void unknownVotersMayIncludeTheRetiringNode() {
    assertThatThrownBy(() -> checkLoss(1, createReport(1L, 2L, 5L))).hasMessageContaining(REFUSAL);
  }

  @Test
  void aVoterThatTheMapNoLongerListsAsANodeCountsOnlyWhileItAnswers() {
    NodeStatus status = NodeStatus.newBuilder().addReplicas(createReport(1L, 2L, 3L)).build();
    NodeStatus formerDisk = status.toBuilder().setNode(createNode(3)).build();

    assertThatThrownBy(() -> checkLoss(1, status)).hasMessageContainingAll(REFUSAL, "replaced");
    assertThatCode(() -> checkLoss(3, status)).doesNotThrowAnyException();
    assertThatCode(() -> checkLoss(1, status, formerDisk)).doesNotThrowAnyException();
  }

  @Test
  void aDeclarationThatOnlyAnotherNodeKnowsCounts() {
    NodeStatus status =
        NodeStatus.newBuilder()
            .setNode(createNode(4))
            .addReplicas(createReport(1L, 2L, 4L))
            .build();
    NodeStatus declaration = status.toBuilder().addLostNodeIds(2).build();

    assertThatThrownBy(() -> checkLoss(1, declaration))
        .hasMessageContainingAll(REFUSAL, "is being declared");
    assertThatCode(
            () -> checkLoss(1, declaration, status.toBuilder().setNode(createNode(2)).build()))
        .as("node 2 has returned")
        .doesNotThrowAnyException();
    assertThatCode(() -> checkLoss(1, status.toBuilder().addLostNodeIds(1).build()))
        .doesNotThrowAnyException();
  }

  @Test
  void aVoterWithoutStateDoesNotCountTowardsTheMajority() {
    NodeStatus status = NodeStatus.newBuilder().addReplicas(createReport(1L, 2L, 4L)).build();

    assertThatThrownBy(() -> checkLoss(1, status, createStatusWithoutState(4)))
        .hasMessageContainingAll(REFUSAL, "has no data");
    assertThatThrownBy(() -> checkLoss(1, createStatusWithoutState(4)))
        .hasMessageContainingAll("to remain", "has no data");
  }

  @Test
  void aRunningVoterCountsOnlyWhileItReportsItsState() {
    NodeStatus second =
        NodeStatus.newBuilder()
            .setNode(createNode(2))
            .addReplicas(createReport(1L, 2L, 4L))
            .build();
    NodeStatus fourth = second.toBuilder().setNode(createNode(4)).build();

    assertThatCode(() -> checkLoss(1, second)).doesNotThrowAnyException();
    assertThatThrownBy(() -> checkLoss(1, second, fourth.toBuilder().clearReplicas().build()))
        .hasMessageContainingAll(REFUSAL, "has no data");
    assertThatCode(() -> checkLoss(1, second, fourth)).doesNotThrowAnyException();
  }

  @Test
  void aLearnerWithoutStateDoesNotPreventADeclaration() {
    NodeStatus status =
        NodeStatus.newBuilder()
            .setNode(createNode(3))
            .addReplicas(createReport(1L, 2L, 3L))
            .build();

    NodeStatus second = status.toBuilder().setNode(createNode(2)).build();

    assertThatCode(() -> checkLoss(1, status, second, createStatusWithoutState(4)))
        .doesNotThrowAnyException();
    assertThatCode(() -> checkLoss(1, status, second)).doesNotThrowAnyException();
  }

  /** Node 2 is recovering, and node 4 has each state in turn. */
  @ParameterizedTest
  @EnumSource(VoterState.class)
  void onlyAnIntactVoterCountsUnlessDataLossIsAccepted(VoterState state) {
    NodeStatus.Builder second = NodeStatus.newBuilder().setNode(createNode(2)).setReachable(true);
    second.addReplicas(createReport(1L, 2L, 4L).setRecovering(true));
    NodeStatus.Builder fourth = second.clone().setNode(createNode(4));
    ReplicaReport.Builder report =
        fourth.getReplicasBuilder(0).setRecovering(false).setLeaderNodeId(2);
    switch (state) {
      case NO_DATA -> report.clearVoterNodeIds();
      case LOG_DAMAGED -> report.setLogDamaged(true);
      case WRITE_BLOCKED -> fourth.getDiskBuilder().setWriteBlocked(true);
      case RECOVERING -> report.setRecovering(true);
      case LAGGING -> second.getReplicasBuilder(0).setTerm(1).addLaggingNodeIds(4);
      case DISK_FULL -> fourth.getDiskBuilder().setFull(true);
      case UNREACHABLE, HEALTHY -> {}
    }
    List<NodeStatus> statuses =
        state == VoterState.UNREACHABLE
            ? List.of(second.build())
            : List.of(second.build(), fourth.build());
    assertThat(new VoterState.Observations(statuses).getState(1, 4)).isEqualTo(state);

    Throwable refusal =
        catchThrowable(
            new LostNodeCheck(MAP, 1, false, _ -> false, statuses)::checkMajoritiesRemain);
    Throwable forcedRefusal =
        catchThrowable(
            new LostNodeCheck(MAP, 1, true, _ -> false, statuses)::checkMajoritiesRemain);

    switch (state) {
      case NO_DATA ->
          assertThat(refusal).hasMessageContaining(REFUSAL).hasMessageNotContaining("--accept");
      case UNREACHABLE, LOG_DAMAGED, WRITE_BLOCKED ->
          assertThat(refusal)
              .hasMessageContainingAll(REFUSAL, state.getDescription(), "--accept-data-loss");
      case RECOVERING, LAGGING, DISK_FULL, HEALTHY -> assertThat(refusal).isNull();
    }
    assertThat(forcedRefusal != null).isEqualTo(state == VoterState.NO_DATA);
  }

  private static NodeStatus createStatusWithoutState(long nodeId) {
    return NodeStatus.newBuilder().setNode(createNode(nodeId)).addReplicas(createReport()).build();
  }

  private static NodeInfo createNode(long nodeId) {
    return NodeInfo.newBuilder().setNodeId(nodeId).setAddress("node" + nodeId + ":7400").build();
  }

  private static ReplicaReport.Builder createReport(Long... voterIds) {
    return ReplicaReport.newBuilder().setGroupId(1).addAllVoterNodeIds(List.of(voterIds));
  }

  private static void checkLoss(long nodeId, ReplicaReport.Builder report) {
    NodeStatus status = NodeStatus.newBuilder().addReplicas(report).build();
    new LostNodeCheck(
            MAP, nodeId, /* acceptsDataLoss= */ true, id -> id == 3, listStatuses(nodeId, status))
        .checkMajoritiesRemain();
  }

  private static void checkLoss(long nodeId, NodeStatus... statuses) {
    new LostNodeCheck(
            MAP, nodeId, /* acceptsDataLoss= */ true, _ -> false, listStatuses(nodeId, statuses))
        .checkMajoritiesRemain();
  }

  /** A status without a node stands for every other member that has no status of its own. */
  private static List<NodeStatus> listStatuses(long lostNodeId, NodeStatus... statuses) {
    List<NodeInfo> otherNodes =
        MAP.getNodesList().stream()
            .filter(node -> node.getNodeId() != lostNodeId)
            .filter(node -> Stream.of(statuses).map(NodeStatus::getNode).noneMatch(node::equals))
            .toList();
    return Stream.of(statuses)
        .flatMap(
            status ->
                status.hasNode()
                    ? Stream.of(status)
                    : otherNodes.stream().map(node -> status.toBuilder().setNode(node).build()))
        .map(status -> status.toBuilder().setReachable(true).build())
        .toList();
  }
}
