package io.pinlog.cli.cluster;

import static java.util.stream.Collectors.joining;

import io.pinlog.api.ClusterMaps;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.ClusterStatus;
import io.pinlog.api.v1.Degradation;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.GroupStatus;
import io.pinlog.api.v1.NodeInfo;
import io.pinlog.api.v1.NodeStatus;
import io.pinlog.api.v1.ReplicaReport;
import io.pinlog.cli.ClientCommand;
import io.pinlog.cli.TextTable;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.Futures;
import io.pinlog.client.PinlogClient;
import io.pinlog.core.placement.ClusterHealth;
import io.pinlog.core.placement.PartitionSplits;
import io.pinlog.server.http.ApiJson;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;

/** {@code pinlog cluster status}. */
@Command(name = "status", description = "Show every node and partition. Works without a quorum.")
public final class StatusCommand extends ClientCommand {
  @Override
  protected void runCommand(PinlogClient client) {
    ClusterStatus status = Futures.await(new ClusterClient(client).getStatus());
    printResult(ApiJson.formatMessage(status), formatStatus(status));
  }

  private static String formatStatus(ClusterStatus status) {
    if (status.getClusterId().isEmpty()) {
      return "The node is not in a cluster. Create one with `pinlog cluster init`.\n\n"
          + formatNodes(status);
    }
    String health = status.getHealthy() ? "healthy" : "degraded";
    return "Cluster %s is %s (map version %d, feature level %d).%s%s\n\n%s\n\n%s\n\n%s"
        .formatted(
            status.getClusterId(),
            status.getAvailable() ? health : "partly or fully unavailable",
            status.getMapVersion(),
            status.getFeatureLevel(),
            status.getMissingReplicaCount() == 0
                ? ""
                : "\nIt is under-replicated: its groups lack %d replicas until more nodes join."
                    .formatted(status.getMissingReplicaCount()),
            StandbyText.formatRole(status, System.currentTimeMillis()),
            formatNodes(status),
            DiskText.formatDisks(status),
            formatGroups(status) + formatAdvice(status));
  }

  /** Names the command for each node that a group waits for. */
  private static String formatAdvice(ClusterStatus status) {
    return status.getGroupsList().stream()
        .flatMap(group -> group.getAwaitedNodeIdsList().stream())
        .distinct()
        .map(nodeId -> ClusterHealth.describeRemedy(status, nodeId))
        .filter(remedy -> !remedy.isEmpty())
        .map(remedy -> "\n\n" + remedy)
        .collect(joining());
  }

  private static TextTable formatNodes(ClusterStatus status) {
    TextTable table =
        new TextTable("NODE", "ADDRESS", "ZONE", "VERSION", "REPLICAS", "LEADERS", "STATE");
    for (NodeStatus node : status.getNodesList()) {
      NodeInfo info = node.getNode();
      table.addRow(
          info.getNodeId() == 0 ? "-" : ClusterMaps.formatNodeId(info.getNodeId()),
          info.getAddress(),
          info.getZone().isEmpty() ? "-" : info.getZone(),
          node.hasBuild() ? node.getBuild().getVersion() : "-",
          node.getReachable() ? String.valueOf(node.getReplicasCount()) : "-",
          node.getReplicasList().stream().filter(ReplicaReport::getServing).count(),
          formatNodeState(node));
    }
    return table;
  }

  private static String formatNodeState(NodeStatus node) {
    String state = node.getReady() ? "ready" : node.getProblem();
    if (node.getClockContradicted()) {
      state += ", refuses steps because of clock skew";
    }
    if (node.getNode().hasStopPermit()) {
      state += ", may stop";
    }
    if (node.getNode().getDraining()) {
      return "draining, " + state;
    }
    if (node.getDisk().getWriteBlocked()) {
      return state + ", cannot write";
    }
    if (node.getReady() && node.getFetchingReleases()) {
      state += ", fetching releases";
    }
    if (node.getDegradation() == Degradation.DEGRADATION_SLOW) {
      state += ", slow (%d ms to its fastest peer)".formatted(node.getPeerRoundTripMs());
    } else if (node.getDegradation() == Degradation.DEGRADATION_UNSTABLE) {
      state += ", recently unstable";
    }
    if (node.getDisk().getSlow()) {
      return state + ", slow disk";
    }
    return ClusterHealth.isWorkerMissing(node) ? "ready, worker not attached" : state;
  }

  private static TextTable formatGroups(ClusterStatus status) {
    Map<Long, String> addresses = new HashMap<>();
    status
        .getNodesList()
        .forEach(node -> addresses.put(node.getNode().getNodeId(), node.getNode().getAddress()));
    TextTable table =
        new TextTable("GROUP", "SLOTS", "LEADER", "TERM", "COMMITTED", "REPLICAS", "STATE");
    for (GroupStatus group :
        status.getGroupsList().stream()
            .sorted(Comparator.comparingInt(entry -> entry.getGroup().getSlots().getEnd()))
            .toList()) {
      GroupInfo info = group.getGroup();
      table.addRow(
          info.getGroupId(),
          info.getGroupId() == Protocol.METADATA_GROUP_ID
              ? "metadata"
              : info.getSlots().getStart() + "-" + (info.getSlots().getEnd() - 1),
          group.getAvailable() ? formatAddresses(addresses, List.of(info.getLeaderNodeId())) : "-",
          group.getTerm(),
          group.getCommitIndex(),
          formatAddresses(addresses, info.getReplicaNodeIdsList()),
          formatGroupState(addresses, group));
    }
    return table;
  }

  private static String formatGroupState(Map<Long, String> addresses, GroupStatus group) {
    if (group.getHealthy()) {
      return "healthy";
    } else if (group.getAvailable() && PartitionSplits.isSplitting(group.getGroup())) {
      return "splitting";
    } else if (group.getAvailable()) {
      return group.getGroup().getRetiringNodeIdsCount() > 0 ? "moving a replica" : "degraded";
    } else if (group.getAwaitedNodeIdsCount() == 0) {
      return "electing a leader";
    }
    return group.getAwaitedNodeIdsList().stream()
        .map(
            id ->
                ClusterMaps.formatNodeId(id) + " (" + addresses.getOrDefault(id, "replaced") + ")")
        .collect(joining(", ", "waiting for node ", ""));
  }

  private static String formatAddresses(Map<Long, String> addresses, List<Long> nodeIds) {
    return nodeIds.stream()
        .map(id -> addresses.getOrDefault(id, ClusterMaps.formatNodeId(id)))
        .collect(joining(","));
  }
}
