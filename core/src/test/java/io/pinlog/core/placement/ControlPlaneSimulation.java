package io.pinlog.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.MapDeltas;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ClusterMapDelta;
import io.pinlog.api.v1.ClusterMapUpdate;
import io.pinlog.api.v1.Gossip;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.NodeReport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/**
 * Runs the production control tree on every node, and the production observer and planner on the
 * metadata leader, in virtual time. Raft is not simulated: a move or a split takes about 2 s.
 */
final class ControlPlaneSimulation {
  /** Also the latency of a message. */
  private static final long STEP_MS = 50;

  private static final long COMMIT_INTERVAL_MS = 500;

  static final class Node {
    final Set<Long> connectedIds = new HashSet<>();
    ControlTree tree;
    ClusterMap map;
    long reportOffsetMs;
    boolean running = true;
    int messageCount;
    long byteCount;
  }

  final Map<Long, Node> nodes = new LinkedHashMap<>();
  ClusterMap map;
  double lossProbability;
  long nowMs;

  private final SplittableRandom random = new SplittableRandom(1);

  /** By cached, base and new version. Nodes share the result, which saves most of the run time. */
  private final Map<List<Long>, ClusterMap> deltaResults = new HashMap<>();

  private List<Runnable> deliveries = new ArrayList<>();
  private ClusterObserver observer;
  private long leaderId;

  ControlPlaneSimulation(int nodeCount) {
    map = ModelCluster.createMap(nodeCount, 3, 3);
    map.getNodesList().forEach(node -> startNode(node.getNodeId()));
  }

  void addNode() {
    long nodeId = nodes.size() + 1L;
    applyUpdate(
        ClusterMapUpdate.newBuilder().setJoinNode(ModelCluster.createNode(nodeId, 3)).build());
    startNode(nodeId);
  }

  void stopNode(long nodeId) {
    Node node = nodes.get(nodeId);
    node.running = false;
    node.connectedIds.forEach(peerId -> nodes.get(peerId).connectedIds.remove(nodeId));
    node.connectedIds.clear();
  }

  void applyUpdate(ClusterMapUpdate update) {
    map = MapUpdates.applyUpdate(map, update);
  }

  List<Node> listRunningNodes() {
    return nodes.values().stream().filter(node -> node.running).toList();
  }

  boolean isMapCurrentEverywhere() {
    return listRunningNodes().stream().allMatch(node -> node.map.getVersion() == map.getVersion());
  }

  int countReportedNodes() {
    return nodes.get(leaderId).tree.collectReports(nowMs).size();
  }

  /** Returns the elapsed virtual time. */
  long runUntil(BooleanSupplier condition) {
    long startMs = nowMs;
    do {
      assertThat(nowMs - startMs).as("virtual milliseconds").isLessThan(600_000);
      runStep();
    } while (!condition.getAsBoolean());
    return nowMs - startMs;
  }

  /** Counts messages from zero. */
  void runForSeconds(int seconds) {
    for (Node node : nodes.values()) {
      node.messageCount = 0;
      node.byteCount = 0;
    }
    long endMs = nowMs + seconds * 1_000L;
    runUntil(() -> nowMs >= endMs);
  }

  private void startNode(long nodeId) {
    Node node = new Node();
    node.tree = new ControlTree(nodeId, (peerId, gossip) -> sendGossip(nodeId, peerId, gossip));
    node.map = map;
    node.reportOffsetMs = random.nextLong(ControlTree.REPORT_INTERVAL_MS / STEP_MS) * STEP_MS;
    nodes.put(nodeId, node);
  }

  private void runStep() {
    nowMs += STEP_MS;
    List<Runnable> dueDeliveries = deliveries;
    deliveries = new ArrayList<>();
    dueDeliveries.forEach(Runnable::run);
    List<Long> voterIds = map.getGroups(0).getReplicaNodeIdsList();
    long electedId =
        voterIds.stream().filter(id -> nodes.get(id).running).findFirst().orElseThrow();
    if (electedId != leaderId) {
      leaderId = electedId;
      observer = new ClusterObserver(nowMs);
    }
    nodes.forEach(
        (nodeId, node) -> {
          if (node.running && nowMs % ControlTree.REPORT_INTERVAL_MS == node.reportOffsetMs) {
            node.tree.sendReport(
                node.map,
                createReport(nodeId, node.map),
                voterIds.contains(nodeId) ? leaderId : 0,
                nowMs);
          }
        });
    if (nowMs % COMMIT_INTERVAL_MS == 0) {
      commitChanges(nodes.get(leaderId));
    }
  }

  private void commitChanges(Node leader) {
    for (GroupInfo group : map.getGroupsList()) {
      if (random.nextInt(4) == 0) {
        ModelCluster.listCompletions(group).forEach(this::applyUpdate);
      }
    }
    ClusterObservation observation =
        observer.observeCluster(map, leader.tree.collectReports(nowMs), nowMs);
    map = observer.applyPlan(map, observation, nowMs);
    leader.map = map;
    leader.tree.sendMap(map);
  }

  private static NodeReport createReport(long nodeId, ClusterMap map) {
    NodeReport.Builder report = NodeReport.newBuilder().setNodeId(nodeId).setAcceptsReplicas(true);
    for (GroupInfo group : map.getGroupsList()) {
      if (group.getReplicaNodeIds(0) == nodeId) {
        report
            .addLedGroupsBuilder()
            .setGroupId(group.getGroupId())
            .setCommandsPerSecond(22L * Slots.countSlots(group.getSlots()))
            .setHealthy(true);
      }
    }
    return report.build();
  }

  private boolean sendGossip(long senderId, long receiverId, Gossip gossip) {
    Node sender = nodes.get(senderId);
    Node receiver = nodes.get(receiverId);
    if (!sender.connectedIds.contains(receiverId)) {
      if (receiver.running) {
        sender.connectedIds.add(receiverId);
        receiver.connectedIds.add(senderId);
      }
      return false;
    }
    for (Node node : List.of(sender, receiver)) {
      node.messageCount++;
      node.byteCount += gossip.getSerializedSize();
    }
    if (random.nextDouble() >= lossProbability) {
      deliveries.add(() -> receiveGossip(senderId, receiver, gossip));
    }
    return true;
  }

  private void receiveGossip(long senderId, Node receiver, Gossip gossip) {
    if (receiver.running && gossip.hasReport()) {
      receiver.tree.onReport(senderId, gossip.getReport(), receiver.map, nowMs);
    } else if (receiver.running) {
      ClusterMapDelta delta = gossip.getMapDelta();
      receiver.map =
          deltaResults.computeIfAbsent(
              List.of(
                  receiver.map.getVersion(),
                  delta.getBaseVersion(),
                  delta.getChanges().getVersion()),
              _ -> MapDeltas.applyDelta(receiver.map, delta));
      receiver.tree.sendMap(receiver.map);
    }
  }
}
