package io.pinlog.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.pinlog.api.ClusterMaps;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.core.placement.MoveStep;
import io.pinlog.core.replica.Replica;
import io.pinlog.raft.Checkpoint;
import io.pinlog.raft.Configuration;
import io.pinlog.simulator.kernel.Coverage.Path;
import io.pinlog.simulator.kernel.Scheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for the placement controller and the administrator: moves, opens and deletes replicas.
 */
final class Operator {
  private final Cluster cluster;
  private final Scheduler scheduler;

  /** By group ID, the target replicas of each move that follows {@link MoveStep}. */
  private final Map<Integer, GroupInfo> plannedMoves = new HashMap<>();

  private boolean planningStopped;

  Operator(Cluster cluster) {
    this.cluster = cluster;
    scheduler = cluster.scheduler;
    reconcileGroups();
  }

  /** Starts moving a replica to {@code node}. Reconciliation promotes it and removes a voter. */
  void addLearner(GroupHistory group, Node node) {
    if (!planningStopped && scheduler.drawBoolean(0.5)) {
      planMove(group, node.nodeId);
    } else {
      callLeaders(group, replica -> replica.addLearner(node.nodeId), null);
    }
  }

  void transferLeadership(GroupHistory group, Node node) {
    callLeaders(
        group, replica -> replica.transferLeadership(node.nodeId), Path.LEADERSHIP_TRANSFERRED);
  }

  /** Lets a run converge: the other orders finish any move in progress. */
  void stopPlannedMoves() {
    planningStopped = true;
    plannedMoves.clear();
  }

  private void reconcileGroups() {
    for (GroupHistory group : cluster.groups) {

      for (Node node : List.copyOf(cluster.nodes)) {
        if (isBlockingElection(group, node) && scheduler.drawBoolean(0.2)) {
          cluster.wipeNode(node);
          cluster.declareLost(node.nodeId);
        } else if (node.process != null && node.pausedUntilMs <= scheduler.getTimeMillis()) {
          // A new map is durable before the node opens or deletes a replica because of it.
          if (group.hasMoved()) {
            node.disk.movedGroupIds().add(group.groupId);
          }
          reconcileReplica(group, node, node.process);
          cluster.splits.advanceSplit(group, node);
        }
      }
      cluster
          .findLeaders(group.groupId)
          .forEach(
              leader ->
                  reconcileMembers(
                      group, requireNonNull(leader.findReplica(group.groupId)).replica(), leader));
    }
    cluster.expireLostDeclarations();
    scheduler.scheduleTask(scheduler.random.nextInt(50, 400), this::reconcileGroups);
  }

  private void reconcileReplica(GroupHistory group, Node node, NodeProcess process) {
    if (scheduler.drawBoolean(0.3)) {
      cluster.splits.copyMap(node);
    }
    GroupInfo listed = ClusterMaps.findGroup(node.disk.getSplitMap(), group.groupId).orElse(null);
    boolean member = group.getConfiguration().isMember(node.nodeId);
    if (group.isChild()
        && (listed == null || ClusterMaps.listHostIds(listed).contains(node.nodeId) != member)) {
      return;
    }
    if (member) {
      Checkpoint origin = group.getBootstrapCheckpoint(node);
      if (origin.index() > 0 && node.findReplica(group.groupId) == null) {
        cluster.coverage.incrementCount(Path.CHILD_BOOTSTRAPPED_FROM_MAP);
      }
      process.openReplica(group.groupId, origin);
    } else if (scheduler.drawBoolean(0.2)) {
      process.deleteReplica(group.groupId);
    }
  }

  /**
   * A voter that has no record of its lost state never answers, so a quorum of all voters needs it
   * declared lost. Any other empty voter is left alone, and fails the liveness check if it blocks.
   */
  private boolean isBlockingElection(GroupHistory group, Node node) {
    boolean empty =
        node.hasLostReplica(group.groupId)
            && !node.disk.heldGroupIds().contains(group.groupId)
            && node.matchesStatus(
                group.groupId, status -> status.configuration().voters().isEmpty());
    return (node.wiped || empty)
        && cluster.findLeaders(group.groupId).isEmpty()
        && cluster.nodes.stream()
            .anyMatch(
                peer ->
                    group.getConfiguration().isVoter(peer.nodeId)
                        && peer.matchesStatus(
                            group.groupId, status -> status.awaitedVoters().contains(node.nodeId)))
        && (node.wiped || group.getConfiguration().isMember(node.nodeId));
  }

  /**
   * Uses every order of a move: a replacement in one change, a promotion before the removal, and
   * the removal of a wiped voter before the promotion, as in a cluster without a spare node.
   */
  private void reconcileMembers(GroupHistory group, Replica<?> replica, Node leader) {
    if (leader.pausedUntilMs >= scheduler.getTimeMillis()
        || advancePlannedMove(group, replica, leader)) {
      return;
    }
    Configuration configuration = replica.getStatus().configuration();
    List<Long> wipedVoters =
        configuration.voters().stream().filter(voter -> cluster.getNode(voter).wiped).toList();
    boolean undersized = configuration.voters().size() < cluster.settings.replicaCount();
    if (configuration.voters().size() > cluster.settings.replicaCount()) {
      long voter =
          scheduler.drawElement(wipedVoters.isEmpty() ? configuration.voters() : wipedVoters);
      countResult(replica.removeMember(voter), Path.MEMBER_REMOVED);
    } else if (!wipedVoters.isEmpty() && scheduler.drawBoolean(0.2)) {
      countResult(replica.removeMember(wipedVoters.getFirst()), Path.MEMBER_REMOVED);
    } else if (!configuration.learners().isEmpty()) {
      long learner = scheduler.drawElement(configuration.learners());
      if (cluster.getNode(learner).wiped) {
        countResult(replica.removeMember(learner), Path.MEMBER_REMOVED);
      } else if (undersized) {
        countResult(replica.promoteLearner(learner, 0), Path.GROUP_REGROWN);
      } else if (wipedVoters.isEmpty() && scheduler.drawBoolean(0.3)) {
        countResult(replica.promoteLearner(learner, 0), Path.LEARNER_PROMOTED);
      } else {
        long voter =
            scheduler.drawElement(wipedVoters.isEmpty() ? configuration.voters() : wipedVoters);
        countResult(replica.promoteLearner(learner, voter), Path.VOTER_REPLACED);
      }
    } else if (undersized || !wipedVoters.isEmpty()) {
      List<Node> candidates =
          cluster.getIntactNodes().stream()
              .filter(node -> !configuration.isMember(node.nodeId))
              .toList();
      addLearner(group, scheduler.drawElement(candidates));
    }
  }

  /** Replaces a wiped voter if there is one. It may supersede a planned move in progress. */
  private void planMove(GroupHistory group, long targetId) {
    List<Long> voterIds = new ArrayList<>(group.getConfiguration().voters());
    Collections.shuffle(voterIds, scheduler.random);
    List<Long> assignedIds =
        Stream.concat(
                Stream.of(targetId), voterIds.stream().filter(id -> !cluster.getNode(id).wiped))
            .distinct()
            .limit(cluster.settings.replicaCount())
            .toList();
    voterIds.removeAll(assignedIds);
    if (assignedIds.size() == cluster.settings.replicaCount() && !voterIds.isEmpty()) {
      plannedMoves.put(
          group.groupId,
          GroupInfo.newBuilder()
              .addAllReplicaNodeIds(assignedIds)
              .addAllRetiringNodeIds(voterIds)
              .build());
    }
  }

  /** Returns false if the group has no planned move, or one of its target replicas was wiped. */
  private boolean advancePlannedMove(GroupHistory group, Replica<?> replica, Node leader) {
    GroupInfo move = plannedMoves.get(group.groupId);
    if (move == null
        || move.getReplicaNodeIdsList().stream().anyMatch(id -> cluster.getNode(id).wiped)) {
      return false;
    }
    Runnable completion =
        () -> {
          plannedMoves.remove(group.groupId);
          cluster.coverage.incrementCount(Path.PLANNED_MOVE_COMPLETED);
        };
    MoveStep.planStep(move, replica.getStatus(), leader.nodeId, _ -> false)
        .ifPresent(step -> countResult(step.executeOn(replica, completion), null));
    return true;
  }

  private <T> void callLeaders(
      GroupHistory group,
      Function<Replica<?>, CompletableFuture<T>> operation,
      @Nullable Path successPath) {
    for (Node leader : cluster.findLeaders(group.groupId)) {
      countResult(
          operation.apply(requireNonNull(leader.findReplica(group.groupId)).replica()),
          successPath);
    }
  }

  private <T> void countResult(CompletableFuture<T> result, @Nullable Path successPath) {
    cluster.handleResult(
        result,
        _ -> {
          if (successPath != null) {
            cluster.coverage.incrementCount(successPath);
          }
        },
        error -> cluster.coverage.incrementCount(error.getReason()));
  }
}
