package io.pinlog.client;

import static io.pinlog.client.Futures.await;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.pinlog.api.ConsumerGroups;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ConsumerGroup;
import io.pinlog.api.v1.ConsumerGroupCommand;
import io.pinlog.api.v1.ConsumerGroupQuery;
import io.pinlog.api.v1.ConsumerGroupResult;
import io.pinlog.api.v1.ConsumerGroupStatus;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.client.internal.Partitions;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;

/** Manages consumer groups, and opens their consumers. Thread-safe, and its methods block. */
public final class ConsumerGroupClient {
  private final RequestExecutor executor;

  public ConsumerGroupClient(RequestExecutor executor) {
    this.executor = executor;
  }

  /**
   * Creates a group, or changes the ack timeout and the hold of an existing one, whose checkpoints
   * stay. After a failure, some partitions may have it; repeat the call.
   */
  public ConsumerGroupStatus putGroup(ConsumerGroup definition) {
    ConsumerGroup group = ConsumerGroups.normalizeGroup(definition);
    ClusterMap map = await(new ClusterClient(executor).getClusterMap());
    FeatureLevels.requireFourthLevel(FeatureLevels.getActiveLevel(map), "Consumer groups");
    ConsumerGroupCommand.Builder command =
        ConsumerGroupCommand.newBuilder().setGroup(group).setCreate(Empty.getDefaultInstance());
    // The first partition decides between concurrent creations.
    command.setId(
        await(GroupCalls.executeEdit(executor, Slots.createRange(0, 1), command.build())).getId());
    executeEverywhere(command.build());
    return getGroup(group.getName());
  }

  /** Throws {@code NOT_FOUND} if no partition has the group. */
  public ConsumerGroupStatus getGroup(String name) {
    ConsumerGroups.validateName(name);
    return getLatest(name, readStatuses(name, listPartitions()));
  }

  /** Returns the groups by name. A token sees those whose stream types are all in its scope. */
  public List<ConsumerGroupStatus> listGroups() {
    return readStatuses("", listPartitions());
  }

  /** Deletes the group with its checkpoints. Also succeeds if there is no such group. */
  public void deleteGroup(String name) {
    ConsumerGroups.validateName(name);
    for (ConsumerGroupStatus status : readStatuses(name, listPartitions())) {
      ConsumerGroupCommand command =
          ConsumerGroupCommand.newBuilder()
              .setGroup(status.getGroup())
              .setId(status.getId())
              .setDelete(Empty.getDefaultInstance())
              .build();
      // A later creation then gets a new ID, and replaces what an interruption leaves.
      await(GroupCalls.executeEdit(executor, Slots.createRange(0, 1), command));
      executeEverywhere(command);
    }
  }

  /** Throws {@code NOT_FOUND} if there is no such group. One consumer can serve many threads. */
  public GroupConsumer openConsumer(String name) {
    ConsumerGroups.validateName(name);
    List<GroupInfo> partitions = listPartitions();
    // Any partition has the definition. If this one is unavailable, a retry asks another.
    GroupInfo source = partitions.get(ThreadLocalRandom.current().nextInt(partitions.size()));
    ConsumerGroupStatus status = getLatest(name, readStatuses(name, List.of(source)));
    return new GroupConsumer(
        new GroupCalls(executor, status.getGroup(), status.getId()),
        Lists.transform(partitions, GroupInfo::getSlots));
  }

  private void executeEverywhere(ConsumerGroupCommand command) {
    await(
        Partitions.callEach(
            listPartitions(),
            partition -> GroupCalls.executeEdit(executor, partition.getSlots(), command)));
  }

  /** Returns one status for each name and ID, in that order. */
  private List<ConsumerGroupStatus> readStatuses(String name, List<GroupInfo> partitions) {
    ClusterMap map = await(new ClusterClient(executor).getClusterMap());
    if (FeatureLevels.getActiveLevel(map) < FeatureLevels.FOURTH_LEVEL) {
      return List.of();
    }
    ConsumerGroupQuery query =
        ConsumerGroupQuery.newBuilder().setName(name).setList(Empty.getDefaultInstance()).build();
    List<ConsumerGroupResult> results =
        await(
            Partitions.callEach(
                partitions,
                partition -> GroupCalls.executeQuery(executor, partition.getSlots(), query)));
    Map<ConsumerGroupStatus, ConsumerGroupStatus> totals =
        new TreeMap<>(
            Comparator.comparing((ConsumerGroupStatus status) -> status.getGroup().getName())
                .thenComparingLong(ConsumerGroupStatus::getId));
    for (ConsumerGroupResult result : results) {
      for (ConsumerGroupStatus local : result.getList().getGroupsList()) {
        totals.merge(
            local,
            local.toBuilder().setAbsentPartitionCount(results.size() - 1).build(),
            ConsumerGroupClient::addPartition);
      }
    }
    return List.copyOf(totals.values());
  }

  private static ConsumerGroupStatus addPartition(
      ConsumerGroupStatus total, ConsumerGroupStatus local) {
    return total.toBuilder()
        .setLagMs(Math.max(total.getLagMs(), local.getLagMs()))
        .setPendingPartitionCount(
            total.getPendingPartitionCount() + local.getPendingPartitionCount())
        .setLeasedPartitionCount(total.getLeasedPartitionCount() + local.getLeasedPartitionCount())
        .setAbsentPartitionCount(total.getAbsentPartitionCount() - 1)
        .clearUnknownStreamTypes()
        .addAllUnknownStreamTypes(
            Iterables.filter(
                total.getUnknownStreamTypesList(), local.getUnknownStreamTypesList()::contains))
        .setProblem(total.getProblem().isEmpty() ? local.getProblem() : total.getProblem())
        .build();
  }

  private static ConsumerGroupStatus getLatest(String name, List<ConsumerGroupStatus> statuses) {
    if (statuses.isEmpty()) {
      throw new PinlogException(
          ErrorCode.NOT_FOUND, "Consumer group %s does not exist".formatted(name));
    }
    return Iterables.getLast(statuses);
  }

  private List<GroupInfo> listPartitions() {
    return await(new ClusterClient(executor).listPartitions());
  }
}
