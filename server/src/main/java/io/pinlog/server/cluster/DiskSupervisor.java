package io.pinlog.server.cluster;

import io.pinlog.api.ClusterMaps;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ControlRequest;
import io.pinlog.api.v1.ControlResponse;
import io.pinlog.api.v1.DiskStatus;
import io.pinlog.api.v1.DiskUsage;
import io.pinlog.api.v1.PeerHeartbeat;
import io.pinlog.api.v1.ReplicaScrubRequest;
import io.pinlog.api.v1.ReplicaScrubResult;
import io.pinlog.server.disk.DiskMonitor;
import io.pinlog.server.disk.DiskUsageTracker;
import io.pinlog.server.disk.FullDiskPolicy;
import io.pinlog.server.group.GroupRuntime;
import io.pinlog.server.group.GroupTable;
import io.pinlog.server.membership.Membership;
import io.pinlog.server.scrub.ScrubHost;
import io.pinlog.server.scrub.ScrubService;
import io.pinlog.server.threads.NodeThreads;
import io.pinlog.server.transport.ControlClient;
import io.pinlog.server.transport.PeerTransport;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Connects the disk monitor and the scrub service to the node's groups and peers. */
final class DiskSupervisor implements ScrubHost {
  private static final Duration SPACE_INTERVAL = Duration.ofMillis(200);
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(250);
  private static final Duration SCHEDULE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

  private final Membership membership;
  private final GroupTable groups;
  private final PeerTransport transport;
  private final ControlClient control;
  private final NodeThreads threads;
  private final DiskMonitor monitor;
  private final DiskUsageTracker usage;
  private final ScrubService scrubs;
  private volatile ReleaseMonitor releases = ReleaseMonitor.NONE;

  DiskSupervisor(
      Membership membership,
      GroupTable groups,
      PeerTransport transport,
      ControlClient control,
      NodeThreads threads,
      DiskMonitor monitor,
      DiskUsageTracker usage,
      Path dataDirectory) {
    this.membership = membership;
    this.groups = groups;
    this.transport = transport;
    this.control = control;
    this.threads = threads;
    this.monitor = monitor;
    this.usage = usage;
    this.scrubs = new ScrubService(membership.getNodeId(), this, dataDirectory.resolve("scrub"));
  }

  ScrubService getScrubService() {
    return scrubs;
  }

  DiskStatus getDiskStatus() {
    return monitor.getStatus().toBuilder().setWriteBlocked(isWriteBlocked()).build();
  }

  void setReleaseMonitor(ReleaseMonitor releases) {
    this.releases = releases;
  }

  boolean isFetchingReleases() {
    return releases.isFetching();
  }

  Set<String> getAwaitedReleaseSources() {
    return releases.getAwaitedSources();
  }

  DiskUsage getDiskUsage() {
    return usage.getUsage();
  }

  /** Each task that can block on a hung disk has its own thread. */
  void startTasks() {
    threads.repeatOnLoop(DiskMonitor.SAMPLE_INTERVAL, SCHEDULE_INTERVAL, this::applyDiskStatuses);
    threads.repeatOnLoop(SCHEDULE_INTERVAL, scrubs::startDueScrubs);
    threads.repeatWhileActive("Summarizing disk use", SCHEDULE_INTERVAL, usage::updateUsage);
    threads.repeatWhileActive("Probing the disk", PROBE_INTERVAL, monitor::probeLatency);
    threads.repeatWhileActive(
        "Measuring free space",
        SPACE_INTERVAL,
        () -> {
          if (monitor.updateSpace()) {
            transport.announceChange();
          }
        });
  }

  @Override
  public Map<Integer, ScrubbedReplica> getReplicas() {
    Map<Integer, ScrubbedReplica> replicas = new TreeMap<>();
    for (GroupRuntime group : groups.getGroups()) {
      replicas.put(
          group.getGroupId(), new ScrubbedReplica(group.getReplica(), group.getStateMachine()));
    }
    return replicas;
  }

  @Override
  public int getFeatureLevel() {
    return FeatureLevels.getActiveLevel(membership.getMap());
  }

  @Override
  public String describeNode(long nodeId) {
    return ClusterMaps.describeNode(membership.getMap(), nodeId);
  }

  @Override
  public CompletableFuture<ReplicaScrubResult> sendRequest(
      long nodeId, ReplicaScrubRequest request) {
    try {
      return nodeId == membership.getNodeId()
          ? CompletableFuture.completedFuture(scrubs.handleReplicaRequest(request))
          : control
              .sendRequest(
                  ClusterMaps.requireNode(membership.getMap(), nodeId),
                  ControlRequest.newBuilder().setScrubReplica(request),
                  REQUEST_TIMEOUT)
              .thenApply(ControlResponse::getScrubReplica);
    } catch (PinlogException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** The log writes into preallocated segments, so the replicas do not notice these conditions. */
  private boolean isWriteBlocked() {
    return membership.isSaveStalled() || releases.isOutOfSpace();
  }

  /** If no peer can lead either, an ineligible node would only prevent every transfer. */
  private boolean areAllPeersImpaired(Map<Long, PeerHeartbeat> heartbeats) {
    List<PeerHeartbeat> peers =
        membership.getHostedGroups().stream()
            .flatMap(group -> group.getReplicaNodeIdsList().stream())
            .flatMap(nodeId -> Stream.ofNullable(heartbeats.get(nodeId)))
            .toList();
    return !peers.isEmpty()
        && peers.stream()
            .allMatch(peer -> peer.getDisk().getWriteBlocked() || !peer.getLeadershipEligible());
  }

  private void applyDiskStatuses() {
    Map<Long, DiskStatus> disks = new HashMap<>();
    Map<Long, PeerHeartbeat> heartbeats = transport.getHeartbeats();
    heartbeats.forEach(
        (peerId, heartbeat) -> {
          if (heartbeat.hasDisk()) {
            disks.put(peerId, heartbeat.getDisk());
          }
        });
    membership.setDiskSlow(
        monitor.updateLatency(disks.values())
            || membership.isSaveStalled()
            || (releases.isOutOfSpace() && !areAllPeersImpaired(heartbeats)));
    if (monitor.isProbeNeeded()) {
      threads.reportActivity();
    }
    disks.put(membership.getNodeId(), monitor.getStatus());
    for (GroupRuntime group : groups.getGroups()) {
      group.setDiskFullResponse(
          FullDiskPolicy.findRefusal(
              group.getGroupId(),
              group.getStatus().configuration().voters(),
              disks,
              membership.getMap()));
    }
  }
}
