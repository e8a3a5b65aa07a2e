package io.pinlog.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.pinlog.api.Failures;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ClusterResponse;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.LedGroup;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.core.replica.ReplicaException;
import io.pinlog.simulator.cluster.NodeProcess.LocalReplica;
import io.pinlog.simulator.kernel.Coverage;
import io.pinlog.simulator.kernel.Scheduler;
import io.pinlog.simulator.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** The simulated cluster and its faults, as processes outside the store see them. */
public final class ReplicatedStore {
  /** One run of a node's store process. */
  public final class StoreProcess {
    private final Node node;
    private final NodeProcess process;

    private StoreProcess(Node node, NodeProcess process) {
      this.node = node;
      this.process = process;
    }

    public boolean isRunning() {
      return process.isRunning();
    }

    public long getPausedUntilMs() {
      return node.pausedUntilMs;
    }

    public long getClockOffsetMs() {
      return node.clockOffsetMs;
    }

    public void setLeadershipAvoided(boolean avoided) {
      process.host.setLeadershipAvoided(avoided);
    }

    /** Returns the group if the process considers itself its leader. */
    public Optional<LedGroup> findLedGroup(int groupId) {
      return Optional.ofNullable(process.replicas.get(groupId))
          .filter(local -> local.replica().getStatus().leaderReady())
          .map(
              local ->
                  LedGroup.newBuilder()
                      .setGroupId(groupId)
                      .setFeatureLevel(local.featureLevel().getAsInt())
                      .setTerm(local.replica().getStatus().term())
                      .setSlots(local.stateMachine().getDelegate().getSlots())
                      .setConfigurationIndex(
                          local.stateMachine().getDelegate().getConfigurationIndex())
                      .build());
    }

    /** Executes a command or a query on a led group. After a crash there is no response. */
    public void executeRequest(int groupId, Request request, Consumer<Response> responseHandler) {
      LocalReplica local = requireNonNull(process.replicas.get(groupId));
      cluster.handleResult(
          Client.executeRequest(cluster, cluster.getGroup(groupId), local, request),
          responseHandler,
          error ->
              responseHandler.accept(
                  Response.newBuilder()
                      .setFailure(
                          Failures.createFailure(
                              error.getReason() == ReplicaException.Reason.OUTCOME_UNKNOWN
                                  ? ErrorCode.UNAVAILABLE
                                  : ErrorCode.NOT_LEADER,
                              error.getReason().name()))
                      .build()));
    }
  }

  private final Cluster cluster;
  private final FaultInjector faults;
  private final List<Client> clients = new ArrayList<>();

  /** Starts one group and one client per workload, and injects faults until the given time. */
  public ReplicatedStore(Scheduler scheduler, List<Workload> workloads, long faultEndMs) {
    Settings settings = Settings.drawRandom(scheduler).withGroupCount(workloads.size());
    scheduler.writeTrace(settings::toString);
    cluster = new Cluster(scheduler, settings, (groupId, _) -> workloads.get(groupId));
    faults = new FaultInjector(cluster, new Operator(cluster), faultEndMs);
    Consumer<GroupHistory> clientStarter = group -> clients.add(new Client(cluster, group));
    cluster.groups.forEach(clientStarter);
    cluster.splits.setChildListener(clientStarter);
  }

  /** Node IDs count from 1. A machine whose disk is wiped gets a new one. */
  public int getNodeCount() {
    return cluster.nodes.size();
  }

  /** Includes the metadata group, and each child from the moment of its split. */
  public List<Integer> listGroupIds() {
    return cluster.groups.stream().map(group -> group.groupId).toList();
  }

  public Optional<StoreProcess> findProcess(long nodeId) {
    Node node = cluster.getNode(nodeId);
    return Optional.ofNullable(node.process).map(process -> new StoreProcess(node, process));
  }

  public boolean isLinkBlocked(long senderId, long receiverId) {
    return cluster.network.blockedLinks.contains(new Network.Link(senderId, receiverId));
  }

  /**
   * Returns the map of the metadata group, without replicas. It shows a split only after a delay.
   */
  public Response createMapResponse() {
    ClusterMap.Builder map =
        cluster.splits.getMap().toBuilder()
            .setFeatureLevel(FeatureLevels.CURRENT_BUILD.getMaxFeatureLevel());
    map.getGroupsBuilderList().forEach(GroupInfo.Builder::clearReplicaNodeIds);
    return Response.newBuilder()
        .setCluster(ClusterResponse.newBuilder().setClusterMap(map))
        .build();
  }

  /** Returns the group that the request's target denotes now. */
  public int resolveGroupId(Request request) {
    return request.hasSlot()
        ? cluster.getPartition(request.getSlot()).groupId
        : request.getGroupId();
  }

  /** Does nothing if the group cannot split now. */
  public void requestSplit(int groupId) {
    GroupHistory group = cluster.getGroup(groupId);
    if (cluster.splits.canSplit(group)) {
      cluster.splits.requestSplit(group);
    }
  }

  public boolean haveFaultsEnded() {
    return faults.isFinished();
  }

  /** Stops the workloads' clients, and compares every replica with its workload's model. */
  public void checkConvergence() {
    clients.forEach(Client::stopOperations);
    Simulation.checkConvergence(cluster);
  }

  public void addFaultCounts(Coverage total) {
    total.addFaultCounts(cluster.coverage);
  }
}
