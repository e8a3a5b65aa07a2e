package io.pinlog.core.placement;

import io.pinlog.api.ClusterMaps;
import io.pinlog.api.MapDeltas;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.Gossip;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.NodeInfo;
import io.pinlog.api.v1.NodeReport;
import io.pinlog.api.v1.SubtreeReport;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * One node's part of the tree over which reports travel to the metadata leader, and map deltas from
 * it. Not thread-safe.
 *
 * <p>The nodes of each zone form a heap in map order, so the loss of a zone detaches no node of
 * another. A zone's first node reports to a replica of the metadata group, and those replicas
 * report to their leader. A node that cannot reach its parent uses the next ancestor, and a replica
 * that cannot reach its leader uses the other replicas.
 */
public final class ControlTree {
  public static final long REPORT_INTERVAL_MS = 1_000;

  private static final int FAN_OUT = 8;
  private static final long CHILD_TIMEOUT_MS = 3 * REPORT_INTERVAL_MS;

  /** Ends the circulation of a report among nodes whose different maps form a cycle. */
  private static final long MAX_REPORT_AGE_MS = 15 * REPORT_INTERVAL_MS;

  /** Trying every ancestor at once would connect all nodes to the root when a cluster starts. */
  private static final int ATTEMPTS_PER_ANCESTOR = 2;

  /** The connections to other nodes. */
  public interface Sender {
    /** Returns false, and starts to connect, if the peer has no connection. */
    boolean sendGossip(long peerId, Gossip gossip);
  }

  private record Child(List<NodeReport> reports, long receivedMs, long mapVersion) {}

  private final long nodeId;
  private final Sender sender;
  private final Map<Long, Child> children = new LinkedHashMap<>();
  private NodeReport localReport;
  private int failedAttemptCount;

  /** How many ancestors, from the parent, a report may try. */
  private int ancestorLimit = 1;

  public ControlTree(long nodeId, Sender sender) {
    this.nodeId = nodeId;
    this.sender = sender;
    this.localReport = NodeReport.newBuilder().setNodeId(nodeId).build();
  }

  /** Returns whether the node has repeatedly reached no ancestor, and so may miss new maps. */
  public boolean isDetached() {
    return failedAttemptCount >= ATTEMPTS_PER_ANCESTOR;
  }

  /**
   * Sends the subtree's reports to the nearest connected ancestor. Call it once per interval.
   *
   * @param metadataLeaderId as the local replica of the metadata group knows it; otherwise 0
   */
  public void sendReport(ClusterMap map, NodeReport report, long metadataLeaderId, long nowMs) {
    localReport = report;
    children.values().removeIf(child -> nowMs - child.receivedMs() > CHILD_TIMEOUT_MS);
    if (metadataLeaderId == nodeId) {
      failedAttemptCount = 0;
      return;
    }
    SubtreeReport.Builder subtree =
        SubtreeReport.newBuilder()
            .setMapVersion(map.getVersion())
            .addAllNodes(collectReports(nowMs).values());
    Gossip gossip = Gossip.newBuilder().setReport(subtree).build();
    List<Long> ancestorIds = listAncestors(map, metadataLeaderId);
    for (int i = 0; i < Math.min(ancestorLimit, ancestorIds.size()); i++) {
      if (sender.sendGossip(ancestorIds.get(i), gossip)) {
        ancestorLimit = i + 1;
        failedAttemptCount = 0;
        return;
      }
    }
    if (++failedAttemptCount % ATTEMPTS_PER_ANCESTOR == 0 && ancestorLimit < ancestorIds.size()) {
      ancestorLimit++;
    }
    if (isDetached()) {
      sendToOtherRoots(map, gossip);
    }
  }

  public void onReport(long childId, SubtreeReport report, ClusterMap map, long nowMs) {
    children.put(childId, new Child(report.getNodesList(), nowMs, report.getMapVersion()));
    sendMap(map);
  }

  /** Sends a delta to each child with an older map. Its next report reveals a lost delta. */
  public void sendMap(ClusterMap map) {
    Map<Long, Gossip> deltas = new HashMap<>();
    children.replaceAll(
        (childId, child) -> {
          if (child.mapVersion() >= map.getVersion()) {
            return child;
          }
          sender.sendGossip(
              childId,
              deltas.computeIfAbsent(
                  child.mapVersion(),
                  version ->
                      Gossip.newBuilder()
                          .setMapDelta(MapDeltas.createDelta(map, version))
                          .build()));
          return new Child(child.reports(), child.receivedMs(), map.getVersion());
        });
  }

  /** Returns the latest report of this node and of each reachable descendant, by node ID. */
  public Map<Long, NodeReport> collectReports(long nowMs) {
    Map<Long, NodeReport> reports = new LinkedHashMap<>();
    for (Child child : children.values()) {
      for (NodeReport report : child.reports()) {
        long ageMs = report.getAgeMs() + nowMs - child.receivedMs();
        if (ageMs <= MAX_REPORT_AGE_MS) {
          reports.merge(
              report.getNodeId(),
              report.toBuilder().setAgeMs(ageMs).build(),
              (first, second) -> first.getAgeMs() <= second.getAgeMs() ? first : second);
        }
      }
    }
    reports.put(nodeId, localReport);
    return reports;
  }

  /**
   * Only the link to the leader may be cut, which would otherwise make this node count as failed.
   */
  private void sendToOtherRoots(ClusterMap map, Gossip gossip) {
    ClusterMaps.findGroup(map, Protocol.METADATA_GROUP_ID)
        .map(GroupInfo::getReplicaNodeIdsList)
        .filter(rootIds -> rootIds.contains(nodeId))
        .ifPresent(
            rootIds ->
                rootIds.stream()
                    .filter(id -> id != nodeId)
                    .forEach(id -> sender.sendGossip(id, gossip)));
  }

  private List<Long> listAncestors(ClusterMap map, long metadataLeaderId) {
    Optional<NodeInfo> localNode = ClusterMaps.findNode(map, nodeId);
    if (localNode.isEmpty()) {
      return List.of();
    } else if (metadataLeaderId != 0) {
      return List.of(metadataLeaderId);
    }
    List<Long> zoneNodeIds =
        map.getNodesList().stream()
            .filter(node -> node.getZone().equals(localNode.get().getZone()))
            .map(NodeInfo::getNodeId)
            .toList();
    List<Long> rootIds =
        ClusterMaps.findGroup(map, Protocol.METADATA_GROUP_ID)
            .orElseThrow()
            .getReplicaNodeIdsList();
    if (rootIds.contains(nodeId)) {
      return List.of();
    }
    Set<Long> ancestorIds = new LinkedHashSet<>();
    for (int index = zoneNodeIds.indexOf(nodeId); index > 0; ) {
      index = (index - 1) / FAN_OUT;
      ancestorIds.add(zoneNodeIds.get(index));
    }
    rootIds.stream().filter(zoneNodeIds::contains).forEach(ancestorIds::add);
    ancestorIds.addAll(rootIds);
    return List.copyOf(ancestorIds);
  }
}
