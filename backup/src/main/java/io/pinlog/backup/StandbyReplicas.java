package io.pinlog.backup;

import static io.pinlog.client.Futures.await;

import com.google.common.base.Stopwatch;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.ClusterStatus;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.GroupStatus;
import io.pinlog.api.v1.NodeInfo;
import io.pinlog.api.v1.NodeStatus;
import io.pinlog.api.v1.ReplicaReport;
import io.pinlog.api.v1.SplitPhase;
import io.pinlog.api.v1.StandbyReport;
import io.pinlog.client.ClusterClient;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Waits for the replicas of a standby, through the cluster's status. Blocks. */
record StandbyReplicas(ClusterClient cluster, Consumer<String> progress) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(3);

  /** How long no replica may load anything. */
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(30);

  /** A replica that takes this much longer than the majorities copies a peer's state instead. */
  private static final Duration MINORITY_TIMEOUT = Duration.ofSeconds(3);

  /** The replicas of one partition on the nodes that answer. */
  private record Partition(GroupStatus status, Map<NodeInfo, ReplicaReport> reports) {
    List<Long> listNodeIds(Predicate<StandbyReport> condition) {
      return reports.entrySet().stream()
          .filter(entry -> condition.test(entry.getValue().getStandby()))
          .map(entry -> entry.getKey().getNodeId())
          .toList();
    }

    /** Also true for a partition that a concurrent promotion has activated. */
    boolean hasMajority(Predicate<StandbyReport> condition) {
      GroupInfo group = status.getGroup();
      List<Long> nodeIds = listNodeIds(condition);
      return reports.values().stream()
              .anyMatch(report -> report.getServing() && !report.getRestoring())
          || (nodeIds.contains(group.getLeaderNodeId())
              && group.getSplitPhase() == SplitPhase.SPLIT_NONE
              && 2 * nodeIds.size() > group.getReplicaNodeIdsCount());
    }

    String describeObstacle() {
      return reports.entrySet().stream()
          .filter(entry -> !entry.getValue().getStandby().getProblem().isEmpty())
          .map(
              entry ->
                  " Node %s: %s"
                      .formatted(
                          entry.getKey().getAddress(), entry.getValue().getStandby().getProblem()))
          .findFirst()
          .orElse(status.getAvailable() ? "" : " It has no leader.");
    }
  }

  /** Waits until each partition's leader, and most of its replicas, meet {@code condition}. */
  void awaitMajorities(String purpose, Predicate<StandbyReport> condition) {
    var _ = pollPartitions(purpose, condition);
  }

  /** Returns, for each partition, the nodes that hold the promoted cut. */
  Map<GroupInfo, List<Long>> awaitStagedReplicas() {
    Stopwatch sinceMajorities = Stopwatch.createUnstarted();
    while (true) {
      List<Partition> partitions =
          pollPartitions("to load the promoted cut", StandbyReport::getIsStaged);
      if (!sinceMajorities.isRunning()) {
        sinceMajorities.start();
      }
      if (sinceMajorities.elapsed().compareTo(MINORITY_TIMEOUT) > 0
          || partitions.stream()
              .flatMap(partition -> partition.reports.values().stream())
              .allMatch(report -> !report.hasStandby() || report.getStandby().getIsStaged())) {
        return partitions.stream()
            .collect(
                Collectors.toMap(
                    partition -> partition.status.getGroup(),
                    partition -> partition.listNodeIds(StandbyReport::getIsStaged)));
      }
      Parallel.sleepFor(POLL_INTERVAL);
    }
  }

  private List<Partition> pollPartitions(String purpose, Predicate<StandbyReport> condition) {
    Stopwatch sinceProgress = Stopwatch.createStarted();
    Stopwatch sinceReport = Stopwatch.createStarted();
    long previousBytes = 0;
    while (true) {
      List<Partition> partitions = listPartitions(await(cluster.getStatus()));
      List<Partition> pending =
          partitions.stream().filter(partition -> !partition.hasMajority(condition)).toList();
      if (pending.isEmpty()) {
        return partitions;
      }
      long loadedBytes =
          pending.stream()
              .flatMap(partition -> partition.reports.values().stream())
              .map(ReplicaReport::getStandby)
              .filter(report -> !condition.test(report) && report.getProblem().isEmpty())
              .mapToLong(StandbyReport::getLoadedBytes)
              .sum();
      if (loadedBytes > previousBytes) {
        previousBytes = loadedBytes;
        sinceProgress.reset().start();
      } else if (loadedBytes > 0) {
        // A replica has finished, or has restarted.
        previousBytes = loadedBytes;
      }
      String description =
          "the leader and most replicas of partition %s %s.%s"
              .formatted(
                  pending.getFirst().status.getGroup().getGroupId(),
                  purpose,
                  pending.getFirst().describeObstacle());
      if (sinceProgress.elapsed().compareTo(PROGRESS_TIMEOUT) > 0) {
        throw new PinlogException(
            ErrorCode.UNAVAILABLE,
            "Waited %s s for %s Repeat the command to continue"
                .formatted(PROGRESS_TIMEOUT.toSeconds(), description));
      } else if (sinceReport.elapsed().compareTo(REPORT_INTERVAL) > 0) {
        sinceReport.reset().start();
        progress.accept("Waiting for " + description);
      }
      Parallel.sleepFor(POLL_INTERVAL);
    }
  }

  private static List<Partition> listPartitions(ClusterStatus status) {
    Map<Integer, Partition> partitions = new TreeMap<>();
    for (GroupStatus group : status.getGroupsList()) {
      if (group.getGroup().getGroupId() != Protocol.METADATA_GROUP_ID) {
        partitions.put(group.getGroup().getGroupId(), new Partition(group, new LinkedHashMap<>()));
      }
    }
    for (NodeStatus node : status.getNodesList()) {
      for (ReplicaReport report : node.getReplicasList()) {
        Partition partition = partitions.get(report.getGroupId());
        if (partition != null) {
          partition.reports.put(node.getNode(), report);
        }
      }
    }
    return List.copyOf(partitions.values());
  }
}
