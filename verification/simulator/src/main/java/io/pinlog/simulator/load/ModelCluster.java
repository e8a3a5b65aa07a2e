package io.pinlog.simulator.load;

import io.pinlog.api.Slots;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.Response;
import io.pinlog.core.placement.LeadershipPolicy;
import io.pinlog.core.placement.NodeObservation;
import io.pinlog.simulator.kernel.Coverage;
import io.pinlog.simulator.kernel.Scheduler;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/** Nodes of unequal speed and partitions of unequal load, with elections and transfers. */
final class ModelCluster {
  private static final int REPLICA_COUNT = 3;
  private static final int MAX_NODE_COUNT = 6;
  private static final int PARTITIONS_PER_NODE = 3;
  private static final int STREAMS_PER_PARTITION = 100;
  private static final long ELECTION_MS = 650;
  private static final long TRANSFER_MS = 30;

  final Scheduler scheduler;
  final Coverage coverage = new Coverage(List.of(LoadPath.values()));
  final List<ModelNode> nodes = new ArrayList<>();
  final List<ModelPartition> partitions = new ArrayList<>();

  /** The CPU time that loading one state takes. */
  final double loadCost;

  /** The transfers that the policy has decided. */
  int moveCount;

  ModelCluster(Scheduler scheduler) {
    this.scheduler = scheduler;
    loadCost = CpuModel.STEP_COST * scheduler.random.nextDouble(0.2, 8);
    int nodeCount = scheduler.random.nextInt(REPLICA_COUNT, MAX_NODE_COUNT + 1);
    for (long nodeId = 1; nodeId <= nodeCount; nodeId++) {
      nodes.add(new ModelNode(nodeId, scheduler.random.nextDouble(0.5, 1), this));
    }
    int partitionCount = nodeCount * PARTITIONS_PER_NODE;
    for (int index = 0; index < partitionCount; index++) {
      addPartition(index, partitionCount);
    }
    double totalShare = partitions.stream().mapToDouble(partition -> partition.loadShare).sum();
    partitions.forEach(partition -> partition.loadShare /= totalShare);
    for (int index = 0; index < partitionCount * STREAMS_PER_PARTITION; index++) {
      String streamId = "counter/" + index;
      getPartition(Slots.computeSlot(streamId)).streamIds.add(streamId);
    }
    nodes.forEach(ModelNode::updateAssignment);
  }

  long getTimeMillis() {
    return scheduler.getTimeMillis();
  }

  ModelNode getNode(long nodeId) {
    return nodes.get((int) nodeId - 1);
  }

  ModelPartition getPartition(int slot) {
    return partitions.stream()
        .filter(partition -> partition.containsSlot(slot))
        .findAny()
        .orElseThrow();
  }

  /** Returns the steps per second that saturate the first warm node, under preferred leaders. */
  double computeCapacity() {
    return nodes.stream()
        .mapToDouble(
            node -> computeCapacity(node, partition -> partition.getPreferredId() == node.nodeId))
        .min()
        .orElseThrow();
  }

  /** Returns the cluster's steps per second that saturate {@code node}, when it is warm. */
  double computeCapacity(ModelNode node, Predicate<ModelPartition> isLed) {
    double cost = 0;
    for (ModelPartition partition : partitions) {
      if (partition.info.getReplicaNodeIdsList().contains(node.nodeId)) {
        cost +=
            partition.loadShare
                * (isLed.test(partition)
                    ? CpuModel.ADMISSION_COST + CpuModel.STEP_COST
                    : CpuModel.FOLLOWER_COST);
      }
    }
    return 1_000 * node.cpu.speed / cost;
  }

  Response createMapResponse() {
    Response.Builder response = Response.newBuilder();
    ClusterMap.Builder map =
        response.getClusterBuilder().getClusterMapBuilder().setClusterId("model").setVersion(1);
    nodes.forEach(node -> map.addNodesBuilder().setNodeId(node.nodeId).setAddress(node.address));
    partitions.forEach(
        partition -> map.addGroups(partition.info.toBuilder().setLeaderNodeId(partition.leaderId)));
    return response.build();
  }

  void replicateStep(ModelPartition partition, String streamId) {
    var change = new ModelReplica.Change(streamId, getTimeMillis());
    for (long nodeId : partition.info.getReplicaNodeIdsList()) {
      if (nodeId != partition.leaderId) {
        getNode(nodeId).getReplica(partition).unappliedChanges.add(change);
      }
    }
  }

  void transferPartition(ModelPartition partition, LeadershipPolicy.Transfer transfer) {
    moveCount++;
    coverage.incrementCount(
        getNode(partition.leaderId).status == ModelNode.Status.STOPPING
            ? LoadPath.PARTITION_HANDED_OVER
            : transfer.targetId() == partition.getPreferredId()
                ? LoadPath.PARTITION_RETURNED
                : LoadPath.PARTITION_SHED);
    changeLeader(partition, transfer.targetId(), TRANSFER_MS, transfer.reason());
  }

  void finishShutdown(ModelNode node) {
    electSuccessors(node, TRANSFER_MS, "its leader has yielded");
    node.stopProcess();
  }

  /** Call it when {@code node} has stopped running. */
  void failOver(ModelNode node) {
    electSuccessors(node, ELECTION_MS, "its leader has failed");
  }

  private void electSuccessors(ModelNode leader, long delayMillis, String reason) {
    for (ModelPartition partition : partitions) {
      if (partition.leaderId == leader.nodeId) {
        long successorId =
            NodeObservation.findPartition(leader.report, partition.getId()).getSuccessorNodeId();
        long winnerId =
            partition.info.getReplicaNodeIdsList().stream()
                .filter(id -> id != leader.nodeId)
                .min(Comparator.comparing(id -> id != successorId))
                .orElseThrow();
        changeLeader(partition, winnerId, delayMillis, reason);
      }
    }
  }

  private void changeLeader(
      ModelPartition partition, long targetId, long delayMillis, String reason) {
    ModelNode leader = getNode(partition.leaderId);
    scheduler.writeTrace(
        () ->
            "partition %d moves from node %d to node %d, because %s"
                .formatted(partition.getId(), leader.nodeId, targetId, reason));
    partition.leaderId = 0;
    leader.updateAssignment();
    scheduler.scheduleTask(
        delayMillis,
        () -> {
          ModelNode target = getNode(targetId);
          partition.leaderId = targetId;
          partition.term++;
          target.updateAssignment();
          if (!target.isRunning()) {
            failOver(target);
          }
        });
  }

  private void addPartition(int index, int count) {
    GroupInfo.Builder info =
        GroupInfo.newBuilder()
            .setGroupId(index + 1)
            .setSlots(
                Slots.createRange(index * Slots.COUNT / count, (index + 1) * Slots.COUNT / count))
            .addReplicaNodeIds(nodes.get(index % nodes.size()).nodeId);
    while (info.getReplicaNodeIdsCount() < REPLICA_COUNT) {
      long nodeId = scheduler.drawElement(nodes).nodeId;
      if (!info.getReplicaNodeIdsList().contains(nodeId)) {
        info.addReplicaNodeIds(nodeId);
      }
    }
    ModelPartition partition = new ModelPartition(info.build());
    partition.loadShare = scheduler.drawBoolean(0.1) ? 4 : scheduler.random.nextDouble(0.7, 1.3);
    partitions.add(partition);
    info.getReplicaNodeIdsList()
        .forEach(id -> getNode(id).addReplica(new ModelReplica(partition, loadCost)));
  }
}
