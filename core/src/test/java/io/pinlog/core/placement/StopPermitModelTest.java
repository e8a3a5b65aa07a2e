package io.pinlog.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.ClusterMaps;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ClusterMapUpdate;
import io.pinlog.api.v1.CompleteMove;
import io.pinlog.api.v1.GroupAssignment;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.NodeInfo;
import io.pinlog.api.v1.NodeStatus;
import io.pinlog.api.v1.PermitStop;
import io.pinlog.api.v1.ReplicaReport;
import io.pinlog.core.replica.ReplicaStatus;
import io.pinlog.raft.Configuration;
import io.pinlog.raft.Role;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Checks the invariant of {@link StopPermits} on random schedules of one group, with the production
 * rules for grants, returns, joins and moves. Updates and move steps are delayed, and updates are
 * also duplicated.
 */
final class StopPermitModelTest {
  private static final int SEED_COUNT = 1_000;
  private static final int EVENT_COUNT = 600;

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void permittedStopsKeepAMajority(int voterCount) {
    int restartCount = 0;
    int promotionCount = 0;
    int blockedCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Model model = new Model(voterCount, new Random(seed));
      for (int index = 0; index < EVENT_COUNT; index++) {
        model.runEvent();
        assertThat(model.hasMajority()).as("seed %d, event %d", seed, index).isTrue();
      }
      restartCount += model.restartCount;
      promotionCount += model.promotionCount;
      blockedCount += model.returnUsedPermits() ? 0 : 1;
    }

    assertThat(restartCount).isGreaterThan(SEED_COUNT);
    assertThat(promotionCount).isGreaterThan(SEED_COUNT);
    assertThat(blockedCount).as("schedules that leave a used permit in the map").isZero();
  }

  private static final class Node {
    final long id;
    NodeInfo cachedEntry;
    long processId = 1;
    long processStartMs;
    boolean reachable = true;
    boolean recovering;

    /** Whether the operator has a permit for the current process, and so may stop it. */
    boolean permitted;

    Node(long id) {
      this.id = id;
      cachedEntry = NodeInfo.newBuilder().setNodeId(id).setAddress("node" + id).build();
    }

    boolean isHealthy() {
      return reachable && !recovering;
    }
  }

  /** A grant applies to the process that ran when its statuses were collected. */
  private record Message(ClusterMapUpdate update, @Nullable Node grantee, long processId) {}

  private static final class Model {
    private final Random random;
    private final List<Node> nodes;
    private final List<Message> messages = new ArrayList<>();
    private ClusterMap map;
    private Configuration members;
    private @Nullable MoveStep plannedStep;
    private long nowMs;
    int restartCount;
    int promotionCount;

    Model(int voterCount, Random random) {
      this.random = random;
      nodes = LongStream.rangeClosed(1, voterCount + 2).mapToObj(Node::new).toList();
      members = Configuration.ofVoters(LongStream.rangeClosed(1, voterCount).boxed().toList());
      map =
          ClusterMap.newBuilder()
              .setVersion(1)
              .setFeatureLevel(FeatureLevels.FOURTH_LEVEL)
              .setReplicationFactor(voterCount)
              .addAllNodes(nodes.stream().map(node -> node.cachedEntry).toList())
              .addGroups(GroupInfo.newBuilder().addAllReplicaNodeIds(members.voters()))
              .build();
    }

    boolean hasMajority() {
      return members.voters().stream()
              .map(this::getNode)
              .filter(node -> node.isHealthy() && !node.permitted)
              .count()
          > members.voters().size() / 2;
    }

    void runEvent() {
      nowMs++;
      Node node = nodes.get(random.nextInt(nodes.size()));
      switch (random.nextInt(16)) {
        case 0, 1 -> requestPermit(node);
        case 2, 3, 4, 5 -> deliverMessage();
        case 6 -> restartNode(node);
        case 7 -> disconnectNode(node);
        case 8 -> {
          node.recovering &= !node.reachable;
          node.reachable = true;
        }
        case 9, 10 -> synchronizeMap(node);
        case 11 -> assignReplicas();
        case 12, 13 -> planStep();
        default -> executeStep();
      }
    }

    /** Returns whether exactly the unused permits remain once every node has seen the map. */
    boolean returnUsedPermits() {
      for (Node node : nodes) {
        StopPermits.planReturn(
                ClusterMaps.requireNode(map, node.id), node.processId, node.processStartMs)
            .ifPresent(update -> map = MapUpdates.applyUpdate(map, update));
      }
      return nodes.stream().allMatch(node -> StopPermits.hasPermit(map, node.id) == node.permitted);
    }

    private void requestPermit(Node node) {
      PermitStop request = PermitStop.newBuilder().addNodeIds(node.id).build();
      List<NodeStatus> statuses =
          StopPermits.listAffectedNodes(map, request).stream().map(this::createStatus).toList();
      messages.add(
          new Message(
              ClusterMapUpdate.newBuilder()
                  .setPermitStop(StopPermits.addObservations(map, statuses, request, nowMs))
                  .build(),
              node,
              node.processId));
    }

    private NodeStatus createStatus(NodeInfo entry) {
      Node node = getNode(entry.getNodeId());
      NodeStatus.Builder status = NodeStatus.newBuilder().setNode(entry);
      if (node.reachable) {
        status.setReachable(true).setProcessId(node.processId);
        if (members.isMember(node.id)) {
          status.addReplicas(
              ReplicaReport.newBuilder()
                  .setLeaderNodeId(1)
                  .setRecovering(node.recovering)
                  .addAllVoterNodeIds(members.voters()));
        }
      }
      return status.build();
    }

    private void deliverMessage() {
      if (messages.isEmpty()) {
        return;
      }
      int index = random.nextInt(messages.size());
      Message message = random.nextInt(4) == 0 ? messages.get(index) : messages.remove(index);
      try {
        map = MapUpdates.applyUpdate(map, message.update());
      } catch (PinlogException e) {
        return; // The grant was refused.
      }
      Node grantee = message.grantee();
      if (grantee != null && grantee.processId == message.processId()) {
        grantee.permitted = true;
      }
    }

    private void restartNode(Node node) {
      if (node.permitted) {
        node.permitted = false;
        node.recovering = true;
        node.processId++;
        node.processStartMs = nowMs;
        restartCount++;
      }
    }

    /** No permit covers a failure that takes the majority, or one during a grant or a promotion. */
    private void disconnectNode(Node node) {
      if (node.reachable
          && plannedStep == null
          && messages.stream().allMatch(message -> message.grantee() == null)) {
        node.reachable = false;
        node.reachable = !hasMajority();
      }
    }

    private void synchronizeMap(Node node) {
      if (!node.reachable) {
        return;
      }
      if (random.nextBoolean()) {
        node.cachedEntry = ClusterMaps.requireNode(map, node.id);
      }
      StopPermits.planReturn(node.cachedEntry, node.processId, node.processStartMs)
          .ifPresent(update -> messages.add(new Message(update, null, 0)));
      if (random.nextInt(8) == 0) {
        NodeInfo.Builder joining = node.cachedEntry.toBuilder().clearStopPermit();
        messages.add(
            new Message(ClusterMapUpdate.newBuilder().setJoinNode(joining).build(), null, 0));
      }
    }

    /** Ignores permits and health, as the reassignment after a membership change does. */
    private void assignReplicas() {
      if (random.nextInt(3) == 0) {
        List<Long> nodeIds = new ArrayList<>(nodes.stream().map(node -> node.id).toList());
        Collections.shuffle(nodeIds, random);
        GroupAssignment.Builder assignment =
            GroupAssignment.newBuilder()
                .addAllReplicaNodeIds(nodeIds.subList(0, map.getReplicationFactor()));
        map =
            MapUpdates.applyUpdate(
                map, ClusterMapUpdate.newBuilder().setAssignGroup(assignment).build());
      }
    }

    private void planStep() {
      List<Long> healthyIds =
          members.getMembers().stream().filter(id -> getNode(id).isHealthy()).toList();
      List<Long> candidateIds = healthyIds.stream().filter(members::isVoter).toList();
      long leaderId = candidateIds.get(random.nextInt(candidateIds.size()));
      ReplicaStatus status =
          new ReplicaStatus(
              0,
              Role.LEADER,
              leaderId,
              1,
              false,
              true,
              members,
              true,
              9,
              9,
              9,
              List.of(),
              healthyIds,
              List.of());
      GroupInfo group = map.getGroups(0);
      plannedStep =
          MoveStep.planStep(group, status, leaderId, id -> StopPermits.hasPermit(map, id))
              .orElse(null);
      if (plannedStep != null && plannedStep.action() == MoveStep.Action.COMPLETE_MOVE) {
        CompleteMove.Builder move =
            CompleteMove.newBuilder().setPlacementVersion(group.getPlacementVersion());
        map =
            MapUpdates.applyUpdate(
                map, ClusterMapUpdate.newBuilder().setCompleteMove(move).build());
      }
    }

    private void executeStep() {
      MoveStep step = plannedStep;
      plannedStep = null;
      if (step == null) {
        return;
      }
      Set<Long> voterIds = new HashSet<>(members.voters());
      Set<Long> learnerIds = new HashSet<>(members.learners());
      switch (step.action()) {
        case ADD_LEARNER -> learnerIds.add(step.nodeId());
        case PROMOTE_LEARNER -> {
          learnerIds.remove(step.nodeId());
          voterIds.add(step.nodeId());
          voterIds.remove(step.replacedNodeId());
          promotionCount++;
        }
        case REMOVE_MEMBER ->
            Stream.of(voterIds, learnerIds).forEach(ids -> ids.remove(step.nodeId()));
        case TRANSFER_LEADERSHIP, COMPLETE_MOVE -> {}
      }
      members = new Configuration(List.copyOf(voterIds), List.copyOf(learnerIds));
    }

    private Node getNode(long nodeId) {
      return nodes.get((int) nodeId - 1);
    }
  }
}
