package io.pinlog.simulator.load;

import static java.util.Objects.requireNonNull;

import io.pinlog.api.v1.Assignment;
import io.pinlog.api.v1.LeadershipReport;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RequestBatch;
import io.pinlog.api.v1.Response;
import io.pinlog.core.placement.LeadershipPolicy;
import io.pinlog.core.placement.NodeObservation;
import io.pinlog.core.step.WorkerCall;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** One machine: its core, its connections, its replicas and the production leadership policy. */
final class ModelNode {
  private static final long POLICY_INTERVAL_MS = 100;
  private static final long SAMPLE_MS = 500;
  private static final long HEARTBEAT_MS = 1_000;
  private static final long MAX_APPLY_LAG_MS = 500;
  private static final long BUSY_ENTRIES_PER_SECOND = 50;

  /** Ten times a real step's, like its CPU time. */
  private static final long STEP_BYTES = 4 << 10;

  enum Status {
    RUNNING,
    STOPPING,
    PAUSED,
    DOWN
  }

  private record Message(ModelChannel channel, RequestBatch batch) {}

  final long nodeId;
  final String address;
  final CpuModel cpu;
  Status status = Status.RUNNING;
  boolean warmingUp;

  /** What its peers have received. */
  LeadershipReport report = LeadershipReport.getDefaultInstance();

  private final ModelCluster cluster;
  private final Map<Integer, ModelReplica> replicas = new TreeMap<>();
  private final Set<ModelChannel> channels = new LinkedHashSet<>();
  private final Queue<Message> inbox = new ArrayDeque<>();
  private ModelStepHost host;
  private LeadershipPolicy policy;

  ModelNode(long nodeId, double speed, ModelCluster cluster) {
    this.nodeId = nodeId;
    this.cluster = cluster;
    address = "node-" + nodeId + ":7400";
    cpu = new CpuModel(speed);
    host = new ModelStepHost(this, cluster);
    policy = new LeadershipPolicy(cluster.getTimeMillis());
  }

  void addReplica(ModelReplica replica) {
    replicas.put(replica.partition.getId(), replica);
  }

  ModelReplica getReplica(ModelPartition partition) {
    return requireNonNull(replicas.get(partition.getId()));
  }

  boolean isRunning() {
    return status == Status.RUNNING || status == Status.STOPPING;
  }

  boolean isCaughtUp(ModelPartition partition) {
    return isRunning()
        && getReplica(partition).getApplyLagMs(cluster.getTimeMillis()) < MAX_APPLY_LAG_MS;
  }

  void stopProcess() {
    status = Status.DOWN;
    inbox.clear();
    channels.forEach(ModelChannel::resetConnection);
    channels.clear();
    replicas.values().forEach(ModelReplica::dropStates);
    report = LeadershipReport.getDefaultInstance();
  }

  void startProcess() {
    status = Status.RUNNING;
    warmingUp = true;
    cpu.setColdShare(1);
    host = new ModelStepHost(this, cluster);
    policy = new LeadershipPolicy(cluster.getTimeMillis());
    updateAssignment();
  }

  void receiveBatch(ModelChannel channel, RequestBatch batch) {
    if (status == Status.DOWN) {
      channel.resetConnection();
    } else {
      channels.add(channel);
      inbox.add(new Message(channel, batch));
    }
  }

  void updateAssignment() {
    if (isRunning()) {
      Assignment.Builder assignment = Assignment.newBuilder();
      for (ModelReplica replica : replicas.values()) {
        ModelPartition partition = replica.partition;
        if (partition.leaderId == nodeId) {
          assignment
              .addGroupsBuilder()
              .setGroupId(partition.getId())
              .setSlots(partition.info.getSlots());
        }
      }
      host.driver.setAssignment(assignment.build());
    }
  }

  /** Returns false if the node does not lead the slot. */
  boolean executeStep(int slot, String streamId) {
    ModelPartition partition = cluster.getPartition(slot);
    if (partition.leaderId != nodeId) {
      return false;
    }
    ModelReplica replica = getReplica(partition);
    cpu.useLeaderTime(CpuModel.STEP_COST + replica.loadState(streamId));
    cpu.recordStep();
    replica.recordStep();
    cluster.replicateStep(partition, streamId);
    return true;
  }

  /** Each kind of work gets at most half of what the previous kinds have left of the tick. */
  void runTick(long durationMs) {
    long nowMs = cluster.getTimeMillis();
    cpu.startTick(durationMs);
    while (!inbox.isEmpty()) {
      admitBatch(inbox.remove());
    }
    double applyReserve = Math.max(0, cpu.getBudget() / 2);
    replicas.values().forEach(replica -> replica.applyChanges(cpu, applyReserve));
    double standbyReserve = Math.max(0, cpu.getBudget() / 2);
    replicas.values().forEach(replica -> replica.runStandby(cpu, standbyReserve, nowMs));
    host.runWorker();
    for (ModelReplica replica : replicas.values()) {
      replica.applyChanges(cpu, 0);
      replica.runStandby(cpu, 0, nowMs);
    }
    if (nowMs % SAMPLE_MS == 0) {
      cpu.sampleUse();
      replicas.values().forEach(replica -> replica.sampleRate(SAMPLE_MS));
    }
    if (nowMs % POLICY_INTERVAL_MS == 0) {
      host.driver.expireCalls();
      applyPolicy(nowMs);
    }
    channels.forEach(channel -> channel.flushResponses(host.computeCreditBytes()));
  }

  private void admitBatch(Message message) {
    ModelChannel channel = message.channel();
    channel.requestFlush();
    List<WorkerCall> calls = new ArrayList<>();
    for (Request request : message.batch().getRequestsList()) {
      cpu.useLeaderTime(CpuModel.ADMISSION_COST);
      Consumer<Response> callback = response -> channel.addResponse(request.getCallId(), response);
      if (request.hasWorkflow()) {
        calls.add(new WorkerCall(request, host.getNanoTime(), callback));
      } else {
        callback.accept(cluster.createMapResponse());
      }
    }
    host.driver.admitCalls(calls);
  }

  private void applyPolicy(long nowMs) {
    LeadershipPolicy.Decision decision = policy.decideMoves(observeNode(nowMs), warmingUp, nowMs);
    if (nowMs % HEARTBEAT_MS == 0 || LeadershipPolicy.isUrgentChange(report, decision.report())) {
      if (decision.report().getDefersReturns() && !report.getDefersReturns()) {
        cluster.coverage.incrementCount(LoadPath.RETURN_DEFERRED);
      }
      report = decision.report();
    }
    replicas.forEach(
        (groupId, replica) -> {
          if (replica.setFollowing(decision.standbyGroupIds().contains(groupId), nowMs)) {
            cluster.coverage.incrementCount(LoadPath.STANDBY_STARTED);
          }
          LeadershipPolicy.Transfer transfer = decision.transfers().get(groupId);
          if (transfer != null) {
            cluster.transferPartition(replica.partition, transfer);
          }
        });
    if (decision.yieldsGroups()) {
      cluster.finishShutdown(this);
    }
  }

  private NodeObservation observeNode(long nowMs) {
    long delayMillis = host.driver.getDelayNanos() / 1_000_000;
    List<NodeObservation.HostedGroup> groups = new ArrayList<>();
    for (ModelReplica replica : replicas.values()) {
      ModelPartition partition = replica.partition;
      List<Long> caughtUpIds =
          partition.info.getReplicaNodeIdsList().stream()
              .filter(id -> cluster.getNode(id).isCaughtUp(partition))
              .toList();
      groups.add(
          new NodeObservation.HostedGroup(
              partition.info,
              partition.createStatus(nodeId, caughtUpIds),
              BUSY_ENTRIES_PER_SECOND,
              replica.getStepsPerSecond() * STEP_BYTES,
              replica.getStandbyLagMs(nowMs)));
      delayMillis = Math.max(delayMillis, Math.min(replica.getApplyLagMs(nowMs), MAX_APPLY_LAG_MS));
    }
    Map<Long, LeadershipReport> peers = new TreeMap<>();
    cluster.nodes.stream()
        .filter(peer -> peer.nodeId != nodeId && peer.status != Status.DOWN)
        .forEach(peer -> peers.put(peer.nodeId, peer.report));
    return new NodeObservation(
        nodeId,
        true,
        status == Status.RUNNING,
        delayMillis,
        cpu.getPercent(),
        0,
        groups,
        peers,
        Map.of());
  }
}
