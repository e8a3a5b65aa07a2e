package io.pinlog.server.cluster;

import io.pinlog.api.Protocol;
import io.pinlog.api.v1.ClusterMapDelta;
import io.pinlog.api.v1.Gossip;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.GroupReport;
import io.pinlog.api.v1.NodeInfo;
import io.pinlog.api.v1.NodeReport;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.core.placement.ControlTree;
import io.pinlog.core.replica.ReplicaStatus;
import io.pinlog.server.group.GroupRuntime;
import io.pinlog.server.group.GroupTable;
import io.pinlog.server.leadership.LeadershipManager;
import io.pinlog.server.membership.Membership;
import io.pinlog.server.threads.NodeThreads;
import io.pinlog.server.transport.PeerTransport;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.LongSupplier;

/** Connects the node's {@link ControlTree} to its transport, map and replicas. Thread-safe. */
final class GossipService {
  /** A busy stream commits many steps in one command, so this many bytes count as one more. */
  private static final int BYTES_PER_COMMAND = 2048;

  /** A dropped delta is sent again after the node's next report. */
  private static final int MAX_PENDING_DELTAS = 64;

  /** A member's address is dialed unless this many nodes before it in the map are all down. */
  private static final int SUCCESSOR_COUNT = 3;

  /** At 100 MB/s, a lost replica of this size is rebuilt in about ten minutes. */
  private final long maxPartitionBytes = Long.getLong("pinlog.split.maxBytes", 64L << 30);

  private final Membership membership;
  private final PeerTransport transport;
  private final GroupTable groups;
  private final DiskSupervisor disk;
  private final ResourceMonitor resources;
  private final LeadershipManager leadership;
  private final LongSupplier clockMs;
  private final ControlTree tree;
  private final BlockingQueue<ClusterMapDelta> deltas =
      new LinkedBlockingQueue<>(MAX_PENDING_DELTAS);
  private Map<Integer, Long> reportedCommandCounts = Map.of();
  private long reportMs;

  GossipService(
      Membership membership,
      GroupTable groups,
      DiskSupervisor disk,
      ResourceMonitor resources,
      LeadershipManager leadership,
      PeerTransport transport,
      LongSupplier clockMs) {
    this.membership = membership;
    this.transport = transport;
    this.groups = groups;
    this.disk = disk;
    this.resources = resources;
    this.leadership = leadership;
    this.clockMs = clockMs;
    this.tree = new ControlTree(membership.getNodeId(), transport::sendGossip);
  }

  void startTasks(NodeThreads threads) {
    threads.repeatInBackground(
        "Reporting to the parent",
        Duration.ofMillis(ControlTree.REPORT_INTERVAL_MS),
        this::sendReport);
    threads.repeatInBackground("Adopting map deltas", Duration.ZERO, this::adoptNextDelta);
  }

  /** Does not block: adopting a map may write to the disk, so another thread does it. */
  synchronized void onGossip(long peerId, Gossip gossip) {
    switch (gossip.getBodyCase()) {
      case REPORT ->
          tree.onReport(peerId, gossip.getReport(), membership.getMap(), clockMs.getAsLong());
      case MAP_DELTA -> deltas.offer(gossip.getMapDelta());
      case BODY_NOT_SET -> {}
    }
  }

  synchronized void sendMap() {
    tree.sendMap(membership.getMap());
  }

  synchronized boolean isDetached() {
    return tree.isDetached();
  }

  synchronized Map<Long, NodeReport> collectReports() {
    return tree.collectReports(clockMs.getAsLong());
  }

  /**
   * Only a dial tells an empty node that it has a member's address, and nothing else dials a member
   * without replicas. The empty message keeps an open connection from its idle timeout.
   */
  private void connectSuccessors() {
    List<Long> nodeIds =
        membership.getMap().getNodesList().stream().map(NodeInfo::getNodeId).toList();
    int index = nodeIds.indexOf(membership.getNodeId());
    if (index < 0 || membership.isExcluded(membership.getNodeId())) {
      return;
    }
    for (int offset = 1; offset <= Math.min(SUCCESSOR_COUNT, nodeIds.size() - 1); offset++) {
      transport.sendGossip(
          nodeIds.get((index + offset) % nodeIds.size()), Gossip.getDefaultInstance());
    }
  }

  private void adoptNextDelta() {
    try {
      membership.adoptDelta(deltas.take());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized void sendReport() {
    long nowMs = clockMs.getAsLong();
    GroupRuntime metadata = groups.findGroup(Protocol.METADATA_GROUP_ID);
    tree.sendReport(
        membership.getMap(),
        createReport(nowMs),
        metadata == null ? 0 : metadata.getStatus().leaderId(),
        nowMs);
    connectSuccessors();
  }

  private NodeReport createReport(long nowMs) {
    NodeReport.Builder report =
        NodeReport.newBuilder()
            .setNodeId(membership.getNodeId())
            .setResources(resources.getResources())
            .setAcceptsReplicas(
                membership.isLeadershipEligible() && !disk.getDiskStatus().getFull());
    Map<Integer, Long> commandCounts = new HashMap<>();
    for (GroupInfo group : membership.getHostedGroups()) {
      GroupRuntime runtime = groups.findGroup(group.getGroupId());
      if (runtime != null && runtime.getStatus().leaderReady()) {
        long totalCount =
            runtime.getAcceptedCommandCount() + runtime.getAcceptedBytes() / BYTES_PER_COMMAND;
        long newCount =
            totalCount - reportedCommandCounts.getOrDefault(group.getGroupId(), totalCount);
        commandCounts.put(group.getGroupId(), totalCount);
        GroupReport.Builder groupReport = report.addLedGroupsBuilder();
        // The slots come first, because a split halves the size at the same time.
        SlotRange slots = runtime.getStateMachine().getSlots();
        if (runtime.getStateMachine().estimateStoredBytes() > maxPartitionBytes) {
          groupReport.setOversizedSlots(slots);
        }
        groupReport
            .setGroupId(group.getGroupId())
            .setCommandsPerSecond(newCount * 1_000 / Math.max(1, nowMs - reportMs))
            .setHealthy(
                isHealthy(group, runtime.getStatus()) && !leadership.isReturningToPeer(group));
      }
    }
    reportedCommandCounts = commandCounts;
    reportMs = nowMs;
    return report.build();
  }

  private static boolean isHealthy(GroupInfo group, ReplicaStatus status) {
    return status.configurationCommitted()
        && status.configuration().voters().containsAll(group.getReplicaNodeIdsList())
        && status.caughtUpMembers().containsAll(group.getReplicaNodeIdsList());
  }
}
