package io.pinlog.simulator.workflow;

import io.pinlog.api.Failures;
import io.pinlog.api.Protocol;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.simulator.cluster.ReplicatedStore;
import io.pinlog.simulator.cluster.ReplicatedStore.StoreProcess;
import io.pinlog.simulator.kernel.Coverage;
import io.pinlog.simulator.kernel.Scheduler;
import io.pinlog.simulator.kernel.Violation;
import io.pinlog.simulator.workload.Workload;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The replicated store, a worker on each running node, and the faults of those workers. */
final class WorkflowCluster {
  private static final long FAULT_PHASE_MS = 25_000;
  private static final long MAX_FAULT_MS = 4_000;
  private static final long REQUEST_TIMEOUT_MS = 30_000;
  private static final long RECOVERY_TIMEOUT_MS = 60_000;
  private static final long INITIAL_WALL_CLOCK_MS = 1_800_000_000_000L;
  private static final Set<Request.OperationCase> REPLICA_OPERATIONS =
      Set.of(
          Request.OperationCase.STORE_COMMAND,
          Request.OperationCase.STORE_QUERY,
          Request.OperationCase.METADATA_COMMAND,
          Request.OperationCase.METADATA_QUERY);
  private static final Response NOT_LEADER =
      Response.newBuilder()
          .setFailure(
              Failures.createFailure(ErrorCode.NOT_LEADER, "The node does not serve the group"))
          .build();

  final Scheduler scheduler;
  final Coverage coverage;
  final ClusterModel model;
  final ReplicatedStore store;

  /** Every worker process of the run, including those that have crashed. */
  private final List<WorkerProcess> startedWorkers = new ArrayList<>();

  private final Map<Long, WorkerProcess> workersByNodeId = new HashMap<>();
  private final double messageFaultProbability;
  private final double targetedFaultProbability;
  private final long faultPhaseTimeoutMs;
  private final int maxFaultIntervalMs;
  private long maxClockOffsetMs;
  private boolean stopped;

  WorkflowCluster(Scheduler scheduler, Coverage coverage, ClusterModel model) {
    this.scheduler = scheduler;
    this.coverage = coverage;
    this.model = model;
    List<Workload> workloads = new ArrayList<>(List.of(model.getMetadataWorkload()));
    int slotCount = Slots.COUNT / scheduler.drawElement(List.of(1, 2, 2, 2));
    for (int start = 0; start < Slots.COUNT; start += slotCount) {
      workloads.add(
          model.createPartitionWorkload(
              workloads.size(), Slots.createRange(start, start + slotCount)));
    }
    store = new ReplicatedStore(scheduler, workloads, FAULT_PHASE_MS);
    messageFaultProbability = scheduler.drawElement(List.of(0.0, 0.002, 0.01, 0.04));
    targetedFaultProbability = scheduler.drawElement(List.of(0.0, 0.03, 0.15));
    faultPhaseTimeoutMs = scheduler.drawElement(List.of(400L, 2_500L, REQUEST_TIMEOUT_MS));
    maxFaultIntervalMs = scheduler.drawElement(List.of(1_000, 3_000, 10_000));
    scheduler.scheduleTask(0, this::superviseWorkers);
    scheduler.scheduleTask(maxFaultIntervalMs, this::injectFaults);
  }

  boolean isInFaultPhase() {
    return scheduler.getTimeMillis() < FAULT_PHASE_MS;
  }

  double getMessageFaultProbability() {
    return isInFaultPhase() ? messageFaultProbability : 0;
  }

  /** A short timeout makes the outcome of more writes unknown. */
  long getRequestTimeoutMs() {
    return isInFaultPhase() ? faultPhaseTimeoutMs : REQUEST_TIMEOUT_MS;
  }

  /** After the faults, every clock shows the latest time that any has shown, so timers are due. */
  long readWallClock(StoreProcess node) {
    maxClockOffsetMs = Math.max(maxClockOffsetMs, node.getClockOffsetMs());
    return INITIAL_WALL_CLOCK_MS
        + scheduler.getTimeMillis()
        + (isInFaultPhase() ? node.getClockOffsetMs() : maxClockOffsetMs);
  }

  /** Returns a node that considers itself the leader, possibly a deposed one, or else any node. */
  long drawLeaderHint(int groupId) {
    List<Long> leaderIds =
        LongStream.rangeClosed(1, store.getNodeCount())
            .filter(nodeId -> findLeader(nodeId, groupId).isPresent())
            .boxed()
            .toList();
    return leaderIds.isEmpty()
        ? 1L + scheduler.random.nextInt(store.getNodeCount())
        : scheduler.drawElement(leaderIds);
  }

  /** Passes a request that has reached a node to its replica or its worker, as the server does. */
  void deliverRequest(
      long nodeId, int groupId, Request request, Consumer<Response> responseHandler) {
    Consumer<Response> checkedHandler =
        response -> {
          checkResponse(request, response);
          responseHandler.accept(response);
        };
    StoreProcess leader = findLeader(nodeId, groupId).orElse(null);
    WorkerProcess worker = findWorker(nodeId);
    if (leader != null && REPLICA_OPERATIONS.contains(request.getOperationCase())) {
      leader.executeRequest(groupId, request, checkedHandler);
    } else if (leader != null && worker != null) {
      worker.handleRequest(request, checkedHandler);
    } else {
      responseHandler.accept(NOT_LEADER);
    }
  }

  /** Blocks the calling simulated thread. */
  void sleepFor(long durationMs) {
    CompletableFuture<Boolean> end = new CompletableFuture<>();
    scheduler.scheduleTask(durationMs, () -> end.complete(true));
    end.join();
  }

  /** Sometimes disturbs a worker just after it has sent one of its rare, multi-step commands. */
  void scheduleTargetedFault(long nodeId) {
    if (scheduler.drawBoolean(targetedFaultProbability)) {
      scheduler.scheduleTask(scheduler.drawDuration(100), () -> injectWorkerFault(nodeId));
    }
  }

  /** Runs the simulation until {@code condition} holds. A timeout violates liveness. */
  void waitUntil(BooleanSupplier condition, Supplier<String> failureDescription) {
    waitUntil(condition, RECOVERY_TIMEOUT_MS, failureDescription);
  }

  void waitUntil(BooleanSupplier condition, long timeoutMs, Supplier<String> failureDescription) {
    long deadlineMs = scheduler.getTimeMillis() + timeoutMs;
    while (!condition.getAsBoolean()) {
      if (scheduler.getTimeMillis() >= deadlineMs) {
        throw new Violation(WorkflowInvariant.LIVENESS, failureDescription.get());
      }
      scheduler.runFor(100);
    }
  }

  /** Stops the workers, and checks every replica. */
  void finishRun() {
    stopped = true;
    startedWorkers.forEach(WorkerProcess::crashProcess);
    for (WorkerProcess worker : startedWorkers) {
      waitUntil(
          worker.threads::haveTerminated,
          () -> "a closed worker has threads:" + worker.threads.describeThreads());
    }
    store.checkConvergence();
    store.addFaultCounts(coverage);
  }

  private void checkResponse(Request request, Response response) {
    WorkflowInvariant.NO_UNEXPECTED_FAILURE.checkCondition(
        !response.hasFailure() || response.getFailure().getCode() != ErrorCode.INTERNAL,
        () -> request + " returned " + response);
    model.checkResponse(request, response);
  }

  private Optional<StoreProcess> findLeader(long nodeId, int groupId) {
    return store.findProcess(nodeId).filter(process -> process.findLedGroup(groupId).isPresent());
  }

  private @Nullable WorkerProcess findWorker(long nodeId) {
    WorkerProcess worker = workersByNodeId.get(nodeId);
    return worker != null && worker.isRunning() ? worker : null;
  }

  private void superviseWorkers() {
    if (stopped) {
      return;
    }
    for (long nodeId = 1; nodeId <= store.getNodeCount(); nodeId++) {
      StoreProcess node = store.findProcess(nodeId).orElse(null);
      if (node != null && findWorker(nodeId) == null && scheduler.drawBoolean(0.5)) {
        startedWorkers.add(new WorkerProcess(this, nodeId, node));
        workersByNodeId.put(nodeId, startedWorkers.getLast());
      }
    }
    scheduler.scheduleTask(scheduler.drawDuration(1_000), this::superviseWorkers);
  }

  private void injectFaults() {
    if (!isInFaultPhase()) {
      return;
    }
    scheduler.scheduleTask(1L + scheduler.random.nextInt(maxFaultIntervalMs), this::injectFaults);
    injectWorkerFault(drawLeaderHint(scheduler.drawElement(store.listGroupIds())));
  }

  private void injectWorkerFault(long nodeId) {
    WorkerProcess worker = findWorker(nodeId);
    if (worker == null || !isInFaultPhase()) {
      return;
    }
    WorkflowPath fault =
        scheduler.drawElement(
            List.of(
                WorkflowPath.WORKER_CRASHED,
                WorkflowPath.WORKER_PAUSED,
                WorkflowPath.WORKER_DETACHED));
    scheduler.writeTrace(() -> "fault " + fault + " on node " + nodeId);
    coverage.incrementCount(fault);
    if (fault != WorkflowPath.WORKER_DETACHED
        && model.hasUnfinishedRollout()
        && findLeader(nodeId, Protocol.METADATA_GROUP_ID).isPresent()) {
      coverage.incrementCount(
          fault == WorkflowPath.WORKER_CRASHED
              ? WorkflowPath.COORDINATOR_CRASHED_IN_ROLLOUT
              : WorkflowPath.COORDINATOR_PAUSED_IN_ROLLOUT);
    }
    switch (fault) {
      case WORKER_CRASHED -> worker.crashProcess();
      case WORKER_PAUSED -> worker.pauseProcess(scheduler.random.nextLong(MAX_FAULT_MS));
      default -> worker.detachLink(scheduler.drawDuration(500));
    }
  }
}
