package io.pinlog.simulator.cluster;

import io.pinlog.api.ClusterMaps;
import io.pinlog.api.Splits;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.SplitUpdate;
import io.pinlog.core.placement.PartitionSplits;
import io.pinlog.core.placement.SplitDriver;
import io.pinlog.raft.Checkpoint;
import io.pinlog.simulator.kernel.Coverage.Path;
import java.util.function.Consumer;

/**
 * Stands in for the metadata group in splits. It applies the production map transitions, after
 * delays that stand for its outages. Each node has a possibly outdated copy of the map.
 */
final class SplitController {
  private static final int MAX_CHILD_COUNT = 3;
  private static final long MAX_UPDATE_DELAY_MS = 4_000;

  private final Cluster cluster;
  private ClusterMap map = ClusterMap.getDefaultInstance();
  private Consumer<GroupHistory> childListener = _ -> {};

  SplitController(Cluster cluster) {
    this.cluster = cluster;
  }

  ClusterMap getMap() {
    return map;
  }

  void setChildListener(Consumer<GroupHistory> listener) {
    childListener = listener;
  }

  void addInitialGroup(GroupHistory group) {
    map =
        map.toBuilder()
            .addGroups(
                GroupInfo.newBuilder()
                    .setGroupId(group.groupId)
                    .setSlots(group.workload.getSlots()))
            .build();
  }

  boolean isIdle() {
    return map.getGroupsCount() == cluster.groups.size()
        && map.getGroupsList().stream().noneMatch(PartitionSplits::isSplitting);
  }

  boolean canSplit(GroupHistory group) {
    return cluster.groups.size() < cluster.settings.groupCount() + MAX_CHILD_COUNT
        && group.workload.isSplitAllowed()
        && cluster.settings.replicaCount() > 1
        && ClusterMaps.findGroup(map, group.groupId)
            .filter(info -> PartitionSplits.canSplit(map, info))
            .isPresent();
  }

  void requestSplit(GroupHistory group) {
    applyUpdate(
        PartitionSplits.createRequest(ClusterMaps.findGroup(map, group.groupId).orElseThrow())
            .getSplit());
  }

  /** Runs the production driver for one replica. Sometimes it does not wait for lagging voters. */
  void advanceSplit(GroupHistory group, Node node) {
    NodeProcess.LocalReplica local = node.findReplica(group.groupId);
    ClusterMap localMap = node.disk.getSplitMap();
    GroupInfo info = ClusterMaps.findGroup(localMap, group.groupId).orElse(null);
    if (local == null || info == null) {
      return;
    }
    if (PartitionSplits.isSplitting(info) && cluster.scheduler.drawBoolean(0.7)) {
      info = info.toBuilder().clearReplicaNodeIds().build();
    }
    SplitDriver.advanceSplit(localMap, info, local.replica(), local.stateMachine().getDelegate())
        .ifPresent(
            update ->
                cluster.scheduler.scheduleTask(
                    cluster.scheduler.random.nextLong(MAX_UPDATE_DELAY_MS),
                    () -> applyUpdate(update.getSplit())));
  }

  /** Gives {@code node} the current map, with the current members of every group. */
  void copyMap(Node node) {
    ClusterMap.Builder next = map.toBuilder();
    for (GroupInfo.Builder group : next.getGroupsBuilderList()) {
      group
          .clearReplicaNodeIds()
          .clearRetiringNodeIds()
          .addAllReplicaNodeIds(
              cluster.getGroup(group.getGroupId()).getConfiguration().getMembers());
    }
    PartitionSplits.removeFormerInitialNodes(next);
    map = next.build();
    node.disk.splitMap().set(map);
  }

  /** The first replica to reach a split entry defines the child's history. */
  void onSplitReached(int childId, Checkpoint origin) {
    if (cluster.groups.stream().noneMatch(group -> group.groupId == childId)) {
      GroupHistory parent = cluster.getPartition(Splits.computeChildSlots(childId).getStart());
      cluster.scheduler.writeTrace(
          () -> "group " + parent.groupId + " splits off group " + childId + " at " + origin);
      GroupHistory child =
          new GroupHistory(cluster, childId, parent.workload.splitWorkload(childId), origin);
      child.inheritFeatureLevel(parent);
      cluster.groups.add(child);
      childListener.accept(child);
    }
  }

  private void applyUpdate(SplitUpdate update) {
    ClusterMap.Builder next = map.toBuilder();
    PartitionSplits.applyUpdate(map, update, next);
    if (!next.build().equals(map)) {
      map = next.build();
      cluster.scheduler.writeTrace(() -> "split step " + update.getStepCase());
      if (update.hasCompleteChildId()) {
        cluster.coverage.incrementCount(Path.SPLIT_COMPLETED);
      }
    }
  }
}
