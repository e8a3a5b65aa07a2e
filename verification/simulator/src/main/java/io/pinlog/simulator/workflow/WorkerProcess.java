package io.pinlog.simulator.workflow;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.Assignment;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.core.step.WorkerCall;
import io.pinlog.simulator.cluster.ReplicatedStore.StoreProcess;
import io.pinlog.simulator.kernel.Scheduler;
import io.pinlog.worker.ClusterAccess;
import io.pinlog.worker.WorkerConfig;
import io.pinlog.worker.WorkerRuntime;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** One run of a production {@link WorkerRuntime}, and its link to its node. */
final class WorkerProcess {
  private static final int MAX_ASSIGNMENT_DELAY_MS = 80;
  private static final long MAX_DOWNLOAD_MS = 200;

  final ProcessThreads threads;

  private final WorkflowCluster cluster;
  private final Scheduler scheduler;
  private final long nodeId;
  private final StoreProcess node;
  private final RequestRouter router;
  private final SimulatedStepHost host;
  private final Queue<byte[]> storeBatches = new ArrayDeque<>();
  private final WorkerRuntime runtime;
  private Assignment assignment = Assignment.getDefaultInstance();
  private long pausedUntilMs;
  private long detachedUntilMs;
  private boolean running = true;

  WorkerProcess(WorkflowCluster cluster, long nodeId, StoreProcess node) {
    this.cluster = cluster;
    this.scheduler = cluster.scheduler;
    this.nodeId = nodeId;
    this.node = node;
    // A pause affects either the whole machine or only its store process.
    boolean pausesWithNode = scheduler.drawBoolean(0.5);
    threads =
        new ProcessThreads(
            scheduler, () -> Math.max(pausedUntilMs, pausesWithNode ? node.getPausedUntilMs() : 0));
    router = new RequestRouter(cluster, threads, nodeId);
    host =
        new SimulatedStepHost(
            scheduler,
            request -> executeRequest(request, router::executeLocally),
            this::receiveBatch);
    runtime =
        WorkerRuntime.start(
            new WorkerConfig("node" + nodeId, Duration.ofSeconds(5), 64 << 20),
            new ClusterAccess(
                request -> executeRequest(request, router), this::sendBatch, this::downloadRelease),
            new SimulatedEnvironment(
                scheduler, threads, () -> cluster.readWallClock(node), cluster.model.getReleases()),
            cluster.model.getExtensionFactories());
    host.driver.setWorkerAvailable(true);
    node.setLeadershipAvoided(false);
    scheduler.scheduleTask(0, this::pollNode);
  }

  boolean isRunning() {
    return running;
  }

  void handleRequest(Request request, Consumer<Response> responseHandler) {
    sendAssignment();
    try {
      host.driver.admitCalls(
          List.of(
              new WorkerCall(
                  request,
                  host.getNanoTime(),
                  response -> {
                    if (node.isRunning()) {
                      scheduler.scheduleTask(0, () -> responseHandler.accept(response));
                    }
                  })));
    } catch (PinlogException e) {
      responseHandler.accept(e.toResponse());
    }
  }

  private void receiveBatch(byte[] batch) {
    storeBatches.add(batch);
    threads.startThread(() -> runtime.getLink().receiveBatch(storeBatches.remove()));
  }

  private void sendBatch(ByteBuffer batch) {
    if (running) {
      host.receiveBatch(batch);
    }
  }

  /** Disconnects first, so nothing that the threads do while they end has any effect. */
  void crashProcess() {
    if (running) {
      running = false;
      router.closeConnections();
      host.driver.replaceWorker();
      threads.startThread(runtime::close);
      node.setLeadershipAvoided(true);
    }
  }

  /** The node gives up its leaderships meanwhile, so the worker resumes as a stale owner. */
  void pauseProcess(long durationMs) {
    pausedUntilMs = Math.max(pausedUntilMs, scheduler.getTimeMillis() + durationMs);
    node.setLeadershipAvoided(true);
    scheduler.scheduleTask(durationMs, () -> node.setLeadershipAvoided(false));
  }

  /** Breaks the link, after which the worker gets its partitions again in the same terms. */
  void detachLink(long durationMs) {
    detachedUntilMs = scheduler.getTimeMillis() + durationMs;
    sendAssignment();
  }

  private void pollNode() {
    if (!node.isRunning()) {
      crashProcess();
    }
    if (running) {
      if (scheduler.getTimeMillis() >= pausedUntilMs) {
        sendAssignment();
      }
      // Like the watchdog's tick, this gives the tasks behind a blocked one another thread.
      threads.startThread(() -> runtime.getStepExecutor().execute(() -> {}));
      host.driver.expireCalls();
      if (scheduler.drawBoolean(0.5)) {
        host.driver.failRevokedCalls();
      }
      scheduler.scheduleTask(scheduler.random.nextInt(1, MAX_ASSIGNMENT_DELAY_MS), this::pollNode);
    }
  }

  private void sendAssignment() {
    Assignment.Builder next = Assignment.newBuilder();
    if (scheduler.getTimeMillis() >= detachedUntilMs) {
      for (int groupId : cluster.store.listGroupIds()) {
        node.findLedGroup(groupId).ifPresent(next::addGroups);
      }
    }
    if (!next.build().equals(assignment)) {
      assignment = next.build();
      assignment.getGroupsList().forEach(group -> router.suggestLocalLeader(group.getGroupId()));
      host.driver.setAssignment(assignment);
    }
  }

  private CompletableFuture<Response> executeRequest(Request request, RequestExecutor executor) {
    if (request.getStoreCommand().hasAppend()) {
      cluster.model.recordSender(
          request.getStoreCommand().getAppend(), runtime.getContext().getOwner());
    } else if (request.hasMetadataCommand()
        || request.getStoreCommand().hasSetParking()
        || request.getStoreCommand().hasInstallDeployment()) {
      cluster.scheduleTargetedFault(nodeId);
    }
    return executor.execute(request);
  }

  private CompletableFuture<byte[]> downloadRelease(ByteString releaseId) {
    return CompletableFuture.supplyAsync(
        () -> cluster.model.getReleases().getJar(releaseId),
        task ->
            scheduler.scheduleTask(
                scheduler.drawDuration(MAX_DOWNLOAD_MS), () -> threads.startThread(task)));
  }
}
