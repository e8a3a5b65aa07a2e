package io.pinlog.server.cluster;

import static java.util.stream.Collectors.joining;

import io.pinlog.api.ClusterMaps;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ClusterStatus;
import io.pinlog.api.v1.ControlRequest;
import io.pinlog.api.v1.ControlResponse;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.NodeInfo;
import io.pinlog.api.v1.NodeStatus;
import io.pinlog.api.v1.ReplicaReport;
import io.pinlog.core.partition.PartitionStateMachine;
import io.pinlog.core.placement.ClusterHealth;
import io.pinlog.core.placement.MapUpdates;
import io.pinlog.core.replica.ReplicaStatus;
import io.pinlog.server.backup.StandbyFollower;
import io.pinlog.server.group.GroupRuntime;
import io.pinlog.server.group.GroupTable;
import io.pinlog.server.leadership.LeadershipManager;
import io.pinlog.server.membership.Membership;
import io.pinlog.server.transport.ControlClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Reports the status of this node, and collects that of the others. Thread-safe. */
final class StatusReporter {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

  private final Membership membership;
  private final GroupTable groups;
  private final ControlClient control;
  private final DiskSupervisor disk;
  private final ResourceMonitor resources;
  private final LeadershipManager leadership;
  private final BooleanSupplier clockContradicted;
  private final StandbyFollower standby;

  StatusReporter(
      BooleanSupplier clockContradicted,
      Membership membership,
      GroupTable groups,
      ControlClient control,
      DiskSupervisor disk,
      ResourceMonitor resources,
      LeadershipManager leadership,
      StandbyFollower standby) {
    this.standby = standby;
    this.clockContradicted = clockContradicted;
    this.membership = membership;
    this.groups = groups;
    this.control = control;
    this.disk = disk;
    this.resources = resources;
    this.leadership = leadership;
  }

  ClusterMap createMapWithLeaders() {
    ClusterMap.Builder map = membership.getMap().toBuilder();
    for (int i = 0; i < map.getGroupsCount(); i++) {
      GroupRuntime group = groups.findGroup(map.getGroups(i).getGroupId());
      if (group != null) {
        map.setGroups(
            i, map.getGroups(i).toBuilder().setLeaderNodeId(group.getStatus().leaderId()));
      }
    }
    return map.build();
  }

  Optional<String> findReadinessProblem() {
    if (membership.isStopping()) {
      return Optional.of("shutting down");
    } else if (!membership.isInitialized()) {
      return Optional.of("not in a cluster");
    } else if (membership.isBanned(membership.getNodeId())) {
      return Optional.of("removed from the cluster");
    } else if (membership.isExcluded(membership.getNodeId())) {
      return Optional.of("declared lost; it replicates until its groups have replaced it");
    } else if (membership.findNode(membership.getNodeId()).isEmpty()) {
      return MapUpdates.findGrowthRefusal(membership.getMap())
          .or(() -> Optional.of("waiting for the metadata group to admit this node"));
    }
    return membership.getHostedGroups().stream()
        .filter(group -> group.getReplicaNodeIdsList().contains(membership.getNodeId()))
        .flatMap(
            group ->
                findReplicaProblem(group)
                    .map(problem -> "group " + group.getGroupId() + " " + problem)
                    .stream())
        .findFirst()
        .or(() -> leadership.isReadinessDelayed() ? Optional.of("warming up") : Optional.empty());
  }

  NodeStatus createNodeStatus() {
    Optional<String> problem = findReadinessProblem();
    return NodeStatus.newBuilder()
        .setNode(membership.getLocalNode().toBuilder().setDraining(membership.isDraining()))
        .setReachable(true)
        .setProcessId(membership.getProcessId())
        .setBuild(FeatureLevels.CURRENT_BUILD)
        .setRequiredFeatureLevel(FeatureLevels.getRequiredLevel(membership.getMap()))
        .setReady(problem.isEmpty())
        .setProblem(problem.orElse(""))
        .setClusterId(membership.getMap().getClusterId())
        .setDialingClusterId(membership.getDialingClusterId())
        .setInitializationRefusal(membership.findInitializationRefusal())
        .setMapVersion(membership.getMap().getVersion())
        .setLeadershipEligible(membership.isLeadershipEligible())
        .setWorkerAvailable(membership.isWorkerEligible())
        .setDegradation(leadership.getReport().getDegradation())
        .setPeerRoundTripMs(leadership.getReport().getRoundTripMs())
        .setResources(resources.getResources())
        .setFetchingReleases(disk.isFetchingReleases())
        .setClockContradicted(clockContradicted.getAsBoolean())
        .addAllAwaitedReleaseSources(disk.getAwaitedReleaseSources())
        .addAllLostNodeIds(membership.listDeclaredNodeIds())
        .setDisk(disk.getDiskStatus())
        .setDiskUsage(disk.getDiskUsage())
        .setScrub(disk.getScrubService().getStatus())
        .addAllReplicas(groups.getGroups().stream().map(this::createReport).toList())
        .build();
  }

  /** Blocks until every node has answered or timed out. */
  ClusterStatus fetchClusterStatus() {
    ClusterMap map = membership.getMap();
    List<NodeInfo> nodes =
        map.getVersion() > 0
            ? map.getNodesList()
            : Stream.concat(
                    Stream.of(membership.getLocalNode()), membership.getSeedNodes().stream())
                .toList();
    List<NodeStatus> statuses = new ArrayList<>(fetchNodeStatuses(nodes));
    // Like the groups, the draining flags and the permits are those of the reported map version.
    for (int i = 0; i < nodes.size(); i++) {
      NodeStatus.Builder status = statuses.get(i).toBuilder();
      status.getNodeBuilder().setDraining(nodes.get(i).getDraining());
      if (nodes.get(i).hasStopPermit()) {
        status.getNodeBuilder().setStopPermit(nodes.get(i).getStopPermit());
      }
      statuses.set(i, status.build());
    }
    return ClusterHealth.summarizeStatus(map, statuses);
  }

  /** Blocks, and returns one status for each of {@code nodes}, in order. */
  List<NodeStatus> fetchNodeStatuses(List<NodeInfo> nodes) {
    List<NodeInfo> remoteNodes =
        nodes.stream().filter(node -> node.getNodeId() != membership.getNodeId()).toList();
    Iterator<ControlResponse> responses =
        control
            .sendToAll(
                remoteNodes,
                ControlRequest.newBuilder().setGetNodeStatus(Empty.getDefaultInstance()),
                REQUEST_TIMEOUT)
            .iterator();
    List<NodeStatus> statuses = new ArrayList<>();
    for (NodeInfo node : nodes) {
      statuses.add(
          node.getNodeId() == membership.getNodeId()
              ? createNodeStatus()
              : convertResponse(node, responses.next()));
    }
    return statuses;
  }

  private Optional<String> findReplicaProblem(GroupInfo group) {
    GroupRuntime runtime = groups.findGroup(group.getGroupId());
    if (runtime == null) {
      return Optional.of("is opening");
    }
    ReplicaStatus status = runtime.getStatus();
    if (status.configuration().voters().isEmpty() && status.leaderId() == 0) {
      return Optional.of(
          membership.getHeldGroupIds().contains(group.getGroupId())
              ? "has lost its data, and is rebuilt once all other voters run"
              : ("has no data and no leader to copy from; if `pinlog cluster status` shows that the group waits"
                      + " only for %1$s, stop this node and run `pinlog cluster remove %1$s --lost`")
                  .formatted(ClusterMaps.formatNodeId(membership.getNodeId())));
    } else if (!status.configuration().isVoter(membership.getNodeId())) {
      return Optional.of("is copying from its leader");
    } else if (status.leaderId() != 0) {
      return status.recovering() ? Optional.of("is recovering") : Optional.empty();
    } else if (isLogDamaged(status)) {
      return Optional.of("has lost log entries, and has no leader to copy them from");
    } else if (status.awaitedVoters().isEmpty()) {
      return Optional.of("has no leader");
    }
    return Optional.of(
        status.awaitedVoters().stream()
            .map(id -> ClusterMaps.describeNode(membership.getMap(), id))
            .collect(joining(", ", "waits for node ", "")));
  }

  private boolean isLogDamaged(ReplicaStatus status) {
    return status.recovering() && membership.getDamagedGroupIds().contains(status.groupId());
  }

  private static NodeStatus convertResponse(NodeInfo node, ControlResponse response) {
    return response.hasNodeStatus()
        ? response.getNodeStatus()
        : NodeStatus.newBuilder()
            .setNode(node)
            .setProblem(response.getFailure().getMessage())
            .build();
  }

  private ReplicaReport createReport(GroupRuntime group) {
    ReplicaStatus status = group.getStatus();
    return standby
        .createReport(group)
        .setGroupId(status.groupId())
        .setStateLost(
            status.configuration().voters().isEmpty()
                && membership.getHeldGroupIds().contains(status.groupId()))
        .setLogDamaged(isLogDamaged(status))
        .addAllLaggingNodeIds(status.laggingMembers())
        .setServing(status.leaderReady())
        .setSuccessor(leadership.isSuccessor(status.groupId()))
        .setRecovering(status.recovering())
        .setRestoring(
            group.getStateMachine() instanceof PartitionStateMachine partition
                && partition.getCatalog().getRestoring())
        .setLeaderNodeId(status.leaderId())
        .setTerm(status.term())
        .setCommitIndex(status.commitIndex())
        .setAppliedIndex(status.appliedIndex())
        .addAllVoterNodeIds(status.configuration().voters())
        .setAddedVoterNodeId(status.configuration().addedVoter())
        .setRemovedVoterNodeId(status.configuration().removedVoter())
        .addAllLearnerNodeIds(status.configuration().learners())
        .setConfigurationCommitted(status.configurationCommitted())
        .addAllAwaitedNodeIds(status.awaitedVoters())
        .build();
  }
}
