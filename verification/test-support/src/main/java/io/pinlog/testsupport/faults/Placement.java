package io.pinlog.testsupport.faults;

import static io.pinlog.client.Futures.await;
import static io.pinlog.local.cluster.Polling.sleepFor;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ClusterStatus;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.GroupStatus;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.PinlogClient;
import io.pinlog.local.cluster.LocalCluster;
import io.pinlog.local.cluster.LocalNode;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Where a healthy cluster's replicas and leaders are, by node index. */
record Placement(Group metadataGroup, List<Group> partitions) {
  record Group(int id, SlotRange slots, int leader, List<Integer> replicas) {
    int getMajorityCount() {
      return replicas.size() / 2 + 1;
    }

    boolean hasQuorumWithout(Collection<Integer> nodes) {
      return replicas.stream().filter(node -> !nodes.contains(node)).count() >= getMajorityCount();
    }

    List<Integer> listFollowers() {
      return replicas.stream().filter(node -> node != leader).toList();
    }
  }

  /**
   * Waits until every node is ready, every group is healthy and no move is pending. Throws after
   * {@code timeout}.
   */
  static Placement awaitHealthy(LocalCluster cluster, PinlogClient client, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    String problem;
    do {
      cluster.getNodes().forEach(Placement::checkRunning);
      try {
        List<Long> nodeIds =
            cluster.getNodes().stream()
                .map(node -> await(connectTo(client, node).getNodeStatus()).getNode().getNodeId())
                .toList();
        ClusterStatus status = await(connectTo(client, cluster.getNode(0)).getStatus());
        if (status.getHealthy()
            && !status.getRebalancing()
            && status.getNodesList().stream()
                .allMatch(node -> nodeIds.contains(node.getNode().getNodeId()))) {
          return fromStatus(status, nodeIds);
        }
        problem = describeProblems(status);
      } catch (PinlogException e) {
        problem = e.toString();
      }
      sleepFor(Duration.ofMillis(100));
    } while (System.nanoTime() - deadlineNanos < 0);
    throw new IllegalStateException(
        "The cluster is not healthy after %d s: %s".formatted(timeout.toSeconds(), problem));
  }

  List<Group> listGroups() {
    return Stream.concat(Stream.of(metadataGroup), partitions.stream()).toList();
  }

  List<SlotRange> listSlotsWithoutQuorum(Collection<Integer> failedNodes) {
    return partitions.stream()
        .filter(group -> !group.hasQuorumWithout(failedNodes))
        .map(Group::slots)
        .toList();
  }

  static void checkRunning(LocalNode node) {
    if (!node.isRunning()) {
      throw new IllegalStateException(
          "Node %s exited by itself. The end of %s:\n%s"
              .formatted(node.getAddress(), node.getLogFile(), node.readLogTail(20)));
    }
  }

  static ClusterClient connectTo(PinlogClient client, LocalNode node) {
    return new ClusterClient(
        request -> client.executeOnNode(node.getAddress(), request, Duration.ofSeconds(5)));
  }

  private static Placement fromStatus(ClusterStatus status, List<Long> nodeIds) {
    List<Group> groups =
        status.getGroupsList().stream()
            .map(GroupStatus::getGroup)
            .sorted(Comparator.comparingInt(GroupInfo::getGroupId))
            .map(
                group ->
                    new Group(
                        group.getGroupId(),
                        group.getSlots(),
                        nodeIds.indexOf(group.getLeaderNodeId()),
                        group.getReplicaNodeIdsList().stream().map(nodeIds::indexOf).toList()))
            .toList();
    return new Placement(groups.getFirst(), groups.subList(1, groups.size()));
  }

  private static String describeProblems(ClusterStatus status) {
    return Stream.concat(
            status.getNodesList().stream()
                .filter(node -> !node.getReady())
                .map(node -> node.getNode().getAddress() + ": " + node.getProblem()),
            status.getGroupsList().stream()
                .filter(group -> !group.getHealthy())
                .map(
                    group ->
                        "group %d is %s"
                            .formatted(
                                group.getGroup().getGroupId(),
                                group.getAvailable() ? "degraded" : "unavailable")))
        .collect(Collectors.joining("; "));
  }
}
