package io.pinlog.simulator.workflow;

import io.pinlog.api.Failures;
import io.pinlog.api.Protocol;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.HistoryPage;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.simulator.Coverage;
import io.pinlog.simulator.ReplicatedStore;
import io.pinlog.simulator.ReplicatedStore.StoreProcess;
import io.pinlog.simulator.Scheduler;
import io.pinlog.simulator.Workload;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The replicated store, a worker on each running node, and the faults of those workers. */
final class WorkflowCluster {
  private static final long FAULT_PHASE_MILLIS = 25_000;
  private static final long MAX_FAULT_MILLIS = 4_000;
  private static final long REQUEST_TIMEOUT_MILLIS = 30_000;
  private static final long INITIAL_WALL_CLOCK_MILLIS = 1_800_000_000_000L;
  private static final Response NOT_LEADER =
      Response.newBuilder()
          .setFailure(
              Failures.createFailure(ErrorCode.NOT_LEADER, "The node does not serve the group"))
          .build();

  final Scheduler scheduler;
  final Coverage coverage = new Coverage(List.of(WorkflowPath.values()));
  final SampleReleases releases = SampleReleases.getForCurrentThread();
  final ApplicationModel application;
  final List<OwnershipModel> partitions = new ArrayList<>();
  final ReplicatedStore store;

  /** Every worker process of the run, including those that have crashed. */
  final List<WorkerProcess> startedWorkers = new ArrayList<>();

  private final Map<Long, WorkerProcess> workersByNodeId = new HashMap<>();
  private final double messageFaultProbability;
  private final double targetedFaultProbability;
  private final long faultPhaseTimeoutMillis;
  private final int maxFaultIntervalMillis;
  private long maxClockOffsetMillis;
  private boolean stopped;

  WorkflowCluster(Scheduler scheduler) {
    this.scheduler = scheduler;
    application = new ApplicationModel(scheduler, coverage, releases);
    int slotCount = Slots.COUNT / scheduler.drawElement(List.of(1, 2, 2, 2));
    for (int start = 0; start < Slots.COUNT; start += slotCount) {
      partitions.add(
          new OwnershipModel(
              partitions.size() + 1,
              Slots.createRange(start, start + slotCount),
              scheduler,
              coverage,
              application,
              partitions::add));
    }
    store =
        new ReplicatedStore(
            scheduler,
            Stream.<Workload>concat(Stream.of(application), partitions.stream()).toList(),
            FAULT_PHASE_MILLIS);
    messageFaultProbability = scheduler.drawElement(List.of(0.0, 0.002, 0.01, 0.04));
    targetedFaultProbability = scheduler.drawElement(List.of(0.0, 0.03, 0.15));
    faultPhaseTimeoutMillis = scheduler.drawElement(List.of(400L, 2_500L, REQUEST_TIMEOUT_MILLIS));
    maxFaultIntervalMillis = scheduler.drawElement(List.of(1_000, 3_000, 10_000));
    scheduler.scheduleTask(0, this::superviseWorkers);
    scheduler.scheduleTask(maxFaultIntervalMillis, this::injectFaults);
  }

  boolean isInFaultPhase() {
    return scheduler.getTimeMillis() < FAULT_PHASE_MILLIS;
  }

  double getMessageFaultProbability() {
    return isInFaultPhase() ? messageFaultProbability : 0;
  }

  /** A short timeout makes the outcome of more writes unknown. */
  long getRequestTimeoutMillis() {
    return isInFaultPhase() ? faultPhaseTimeoutMillis : REQUEST_TIMEOUT_MILLIS;
  }

  /** After the faults, every clock shows the latest time that any has shown, so timers are due. */
  long readWallClock(StoreProcess node) {
    maxClockOffsetMillis = Math.max(maxClockOffsetMillis, node.getClockOffsetMillis());
    return INITIAL_WALL_CLOCK_MILLIS
        + scheduler.getTimeMillis()
        + (isInFaultPhase() ? node.getClockOffsetMillis() : maxClockOffsetMillis);
  }

  OwnershipModel getPartition(int slot) {
    return partitions.stream()
        .filter(partition -> Slots.containsSlot(partition.getSlots(), slot))
        .findAny()
        .orElseThrow();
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
    if (leader != null && !request.hasWorkflow() && !request.hasDeploy()) {
      leader.executeRequest(groupId, request, checkedHandler);
    } else if (leader != null && worker != null) {
      worker.handleRequest(request, checkedHandler);
    } else {
      responseHandler.accept(NOT_LEADER);
    }
  }

  /** Blocks the calling simulated thread. */
  void sleepFor(long durationMillis) {
    CompletableFuture<Boolean> end = new CompletableFuture<>();
    scheduler.scheduleTask(durationMillis, () -> end.complete(true));
    end.join();
  }

  /** Sometimes disturbs a worker just after it has sent one of its rare, multi-step commands. */
  void scheduleTargetedFault(long nodeId) {
    if (scheduler.drawBoolean(targetedFaultProbability)) {
      scheduler.scheduleTask(scheduler.drawDuration(100), () -> injectWorkerFault(nodeId));
    }
  }

  void stopWorkers() {
    stopped = true;
    startedWorkers.forEach(WorkerProcess::crashProcess);
  }

  private void checkResponse(Request request, Response response) {
    WorkflowInvariant.NO_UNEXPECTED_FAILURE.checkCondition(
        !response.hasFailure() || response.getFailure().getCode() != ErrorCode.INTERNAL,
        () -> request + " returned " + response);
    List<HistoryPage> pages = response.getStore().getReadHistories().getPagesList();
    for (int index = 0; index < pages.size(); index++) {
      getPartition(request.getSlot())
          .checkPage(
              pages.get(index),
              request.getStoreQuery().getReadHistories().getStarts(index).getRelease());
    }
    if (response.getStore().hasLoadStream()) {
      getPartition(request.getSlot())
          .checkLoad(request.getStoreQuery().getLoadStream(), response.getStore().getLoadStream());
    }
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
    scheduler.scheduleTask(
        1L + scheduler.random.nextInt(maxFaultIntervalMillis), this::injectFaults);
    int index = scheduler.random.nextInt(partitions.size() + 1);
    injectWorkerFault(
        drawLeaderHint(
            index == 0 ? Protocol.METADATA_GROUP_ID : partitions.get(index - 1).groupId));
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
        && application.getState().hasRollout()
        && findLeader(nodeId, Protocol.METADATA_GROUP_ID).isPresent()) {
      coverage.incrementCount(
          fault == WorkflowPath.WORKER_CRASHED
              ? WorkflowPath.COORDINATOR_CRASHED_IN_ROLLOUT
              : WorkflowPath.COORDINATOR_PAUSED_IN_ROLLOUT);
    }
    switch (fault) {
      case WORKER_CRASHED -> worker.crashProcess();
      case WORKER_PAUSED -> worker.pauseProcess(scheduler.random.nextLong(MAX_FAULT_MILLIS));
      default -> worker.detachLink(scheduler.drawDuration(500));
    }
  }
}
