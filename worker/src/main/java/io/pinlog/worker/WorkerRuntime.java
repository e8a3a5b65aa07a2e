package io.pinlog.worker;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.pinlog.api.Failures;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.Acquisition;
import io.pinlog.api.v1.Assignment;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.LedGroup;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.WorkflowRequest;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.Futures;
import io.pinlog.client.StoreClient;
import io.pinlog.worker.deploy.BackgroundLoop;
import io.pinlog.worker.environment.WorkerEnvironment;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.extension.WorkerExtension;
import io.pinlog.worker.handler.HandlerExecutor;
import io.pinlog.worker.handler.HandlerExecutors;
import io.pinlog.worker.handler.HandlerProcesses;
import io.pinlog.worker.handler.LocalHandlerExecutor;
import io.pinlog.worker.imports.ImportedStreamQuery;
import io.pinlog.worker.link.StoreLink;
import io.pinlog.worker.logic.HistoryReplayer;
import io.pinlog.worker.logic.LogicWatchdog;
import io.pinlog.worker.logic.ReleaseCache;
import io.pinlog.worker.logic.ReplayThrottle;
import io.pinlog.worker.outcome.OutcomeCommitter;
import io.pinlog.worker.outcome.OutcomeSweeper;
import io.pinlog.worker.ownership.OwnedApplication;
import io.pinlog.worker.ownership.OwnedPartition;
import io.pinlog.worker.replay.BackgroundReplay;
import io.pinlog.worker.reply.Waiters;
import io.pinlog.worker.schedule.ScheduleRunner;
import io.pinlog.worker.schedule.StartSignalCheck;
import io.pinlog.worker.standby.FailoverPreparation;
import io.pinlog.worker.standby.StandbyService;
import io.pinlog.worker.standby.StandbyStates;
import io.pinlog.worker.stream.ShadowMismatch;
import io.pinlog.worker.stream.SnapshotAdvancer;
import io.pinlog.worker.stream.StreamListener;
import io.pinlog.worker.stream.StreamService;
import io.pinlog.worker.task.AncestorTerminations;
import io.pinlog.worker.task.DeliveryReceiver;
import io.pinlog.worker.task.EffectRunner;
import io.pinlog.worker.task.LargeTaskBudget;
import io.pinlog.worker.task.StreamSweeper;
import io.pinlog.worker.task.TaskRepair;
import io.pinlog.worker.task.TaskScanner;
import io.pinlog.worker.trace.Spans;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Everything in a worker except its network connections. Thread-safe, and no method blocks. */
public final class WorkerRuntime implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerRuntime.class);
  private static final int MAX_EXTENSION_REQUESTS = 1024;
  private static final long HEAP_BYTES_PER_REPLAY_PAGE = 64 << 20;
  private static final int CORES_PER_BACKGROUND_CORE = 8;
  private static final long MIN_RELEASE_CACHE_BYTES = 16 << 20;

  private final String owner;
  private final ClusterAccess cluster;
  private final WorkerEnvironment environment;
  private final LogicWatchdog watchdog;
  private final ReleaseCache releases;
  private final HandlerExecutors handlers;
  private final EffectRunner effects;
  private final LargeTaskBudget largeTaskBudget;
  private final AncestorTerminations ancestorTerminations;
  private final StreamService streams;
  private final StandbyService standbys;
  private final WorkflowRequestHandler workflowHandler;
  private final WorkerContext context;
  private final AssignedPartitions partitions = new AssignedPartitions();
  private final EffectRequestHandler effectRequests = new EffectRequestHandler(partitions);
  private final List<WorkerExtension> extensions = new CopyOnWriteArrayList<>();
  private final Semaphore extensionPermits = new Semaphore(MAX_EXTENSION_REQUESTS);
  private final StoreLink link;
  private final Waiters waiters;
  private final Spans spans;
  private final ReplayThrottle throttle;
  private Consumer<LedGroup> routeUpdater = _ -> {};
  private boolean closed;

  private WorkerRuntime(WorkerConfig config, ClusterAccess cluster, WorkerEnvironment environment) {
    this.cluster = cluster;
    this.environment = environment;
    owner =
        "worker@%s#%016x"
                .formatted(
                    config.nodeAddress(), environment.createUniqueId().getLeastSignificantBits())
            + RuntimeCheck.OWNER_SUFFIX;
    watchdog = new LogicWatchdog(config.stepTimeout(), environment);
    releases =
        new ReleaseCache(
            cluster.releaseDownloader(),
            watchdog,
            environment,
            Math.max(MIN_RELEASE_CACHE_BYTES, config.memoryBytes() / 3));
    HandlerExecutor localExecutor = new LocalHandlerExecutor(releases, watchdog);
    handlers =
        config.startsHandlerProcesses()
            ? new HandlerProcesses(releases::downloadJar, config.stepTimeout())
            : _ -> localExecutor;
    spans = Spans.open(config.nodeAddress());
    effects =
        new EffectRunner(releases, handlers, environment, spans, watchdog, cluster.executor());
    largeTaskBudget = new LargeTaskBudget(config.memoryBytes() / 16);
    link =
        new StoreLink(
            cluster.linkSender(), cluster.executor(), watchdog.getStepExecutor(), new LinkEvents());
    StoreClient store = new StoreClient(cluster.executor());
    ancestorTerminations = new AncestorTerminations(store, environment);
    StoreClient linkedStore = new StoreClient(link::executeRequest);
    waiters = new Waiters(linkedStore);
    int maxPageCount = Math.clamp(config.memoryBytes() / HEAP_BYTES_PER_REPLAY_PAGE, 2, 64);
    int coreCount = Runtime.getRuntime().availableProcessors();
    int backgroundCoreCount =
        Math.max(Math.min(2, coreCount), coreCount / CORES_PER_BACKGROUND_CORE);
    throttle = new ReplayThrottle(environment, coreCount);
    HistoryReplayer backgroundReplayer =
        new HistoryReplayer(store, releases, watchdog, maxPageCount, backgroundCoreCount, throttle);
    StandbyStates standbyStates = new StandbyStates(environment, config.memoryBytes() / 6);
    standbys =
        new StandbyService(
            link,
            releases,
            watchdog,
            environment,
            standbyStates,
            Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, maxPageCount));
    HistoryReplayer foregroundReplayer =
        new HistoryReplayer(
            linkedStore, releases, watchdog, maxPageCount, maxPageCount, Runnable::run);
    SnapshotAdvancer advancer =
        new SnapshotAdvancer(backgroundReplayer, link, cluster.executor(), owner, environment);
    streams =
        new StreamService(
            link,
            linkedStore,
            releases,
            watchdog,
            foregroundReplayer,
            backgroundReplayer,
            advancer,
            throttle,
            standbyStates,
            new StreamEvents(),
            config.memoryBytes());
    OutcomeCommitter outcomes = new OutcomeCommitter(link::executeRequest);
    DeliveryExtension deliveries = new DeliveryExtension(partitions, streams, store, outcomes);
    extensions.add(deliveries);
    extensions.add(new ScheduleExtension(partitions));
    context =
        new RuntimeContext(
            environment,
            cluster.executor(),
            link,
            owner,
            partitions,
            releases,
            watchdog,
            handlers,
            streams,
            backgroundReplayer,
            foregroundReplayer,
            advancer);
    workflowHandler =
        new WorkflowRequestHandler(
            partitions,
            streams,
            new DeliveryReceiver(streams, store),
            new ImportedStreamQuery(context),
            new RepairFence(linkedStore),
            new TaskRepair(
                streams,
                effects,
                linkedStore,
                deliveries::failDelivery,
                partition ->
                    partitions
                        .findEntry(partition.getGroupId())
                        .map(AssignedPartitions.Entry::scanner)),
            outcomes,
            watchdog);
  }

  /** Starts a runtime without partitions. */
  public static WorkerRuntime start(
      WorkerConfig config,
      ClusterAccess cluster,
      WorkerEnvironment environment,
      List<Function<WorkerContext, WorkerExtension>> extensionFactories) {
    WorkerRuntime runtime = new WorkerRuntime(config, cluster, environment);
    extensionFactories.forEach(factory -> runtime.extensions.add(factory.apply(runtime.context)));
    return runtime;
  }

  public WorkerContext getContext() {
    return context;
  }

  /**
   * Returns a future that completes when only a new process can end a call of user code, or restore
   * the link.
   */
  public CompletableFuture<?> getRestartRequest() {
    return CompletableFuture.anyOf(watchdog.getRestartRequest(), link.getFailure());
  }

  /** Like {@link #getRestartRequest}, for a worker that cannot keep serving until its turn. */
  public CompletableFuture<?> getUrgentRestartRequest() {
    return CompletableFuture.anyOf(watchdog.getUrgentRestartRequest(), link.getFailure());
  }

  /** Sets the groups that the node leads, and those that it follows as a standby. */
  public synchronized void applyAssignment(Assignment groups) {
    if (closed) {
      return;
    }
    standbys.setGroupIds(groups.getStandbyGroupIdsList());
    if (groups.hasClusterTime()) {
      getContext().getEnvironment().setClusterTime(groups.getClusterTime());
    }
    Assignment assignment = groups.toBuilder().clearStandbyGroupIds().clearClusterTime().build();
    if (!assignment.equals(partitions.getAssignment())) {
      assignment.getGroupsList().forEach(routeUpdater);
      partitions.applyAssignment(assignment, this::createEntry);
      extensions.forEach(extension -> extension.onAssignmentChanged(assignment));
    }
  }

  public Executor getStepExecutor() {
    return watchdog.getStepExecutor();
  }

  /** The caller runs its rounds. */
  BackgroundReplay createBackgroundReplay(long cacheBytes) {
    return new BackgroundReplay(
        link, cluster.executor(), releases, watchdog, environment, cacheBytes);
  }

  /** Returns a loop that has not started. {@code node} answers the requests for its status. */
  BackgroundLoop createFailoverPreparation(RequestExecutor node) {
    FailoverPreparation preparation = new FailoverPreparation(standbys);
    return new BackgroundLoop(
        environment,
        "failover-preparation",
        FailoverPreparation.ROUND_INTERVAL,
        () -> preparation.runRound(Futures.await(new ClusterClient(node).getNodeStatus())));
  }

  public StoreLink getLink() {
    return link;
  }

  /** {@code updater} gets each led group before the runtime sends requests to it. */
  synchronized void setRouteUpdater(Consumer<LedGroup> updater) {
    routeUpdater = updater;
  }

  @Override
  public synchronized void close() {
    applyAssignment(Assignment.getDefaultInstance());
    closed = true;
    link.getFailure().complete(new IllegalStateException("The worker is closed"));
    extensions.forEach(WorkerExtension::close);
    extensions.clear();
    handlers.close();
    spans.close();
    releases.close();
    watchdog.close();
  }

  private AssignedPartitions.Entry createEntry(LedGroup group) {
    var partition =
        new OwnedPartition(
            group,
            owner,
            new StoreClient(link::executeLocally),
            this::handleOwnershipChange,
            environment);
    OutcomeSweeper.startSweeping(partition, link::executeLocally);
    return new AssignedPartitions.Entry(
        partition,
        new TaskScanner(
            partition,
            cluster.executor(),
            link::executeLocally,
            streams,
            effects,
            largeTaskBudget,
            ancestorTerminations),
        new StreamSweeper(partition, cluster.executor(), streams),
        new ScheduleRunner(
            partition,
            link::executeLocally,
            cluster.executor(),
            new StartSignalCheck(releases, watchdog)));
  }

  private void handleOwnershipChange(OwnedPartition partition, List<OwnedApplication> acquired) {
    partitions
        .findEntry(partition.getGroupId())
        .ifPresent(
            entry -> {
              entry.scanner().retryPendingSignals();
              entry.scanner().resumeEffectQueues();
              entry.schedules().loadSchedules();
              entry.sweeper().requestSweep();
            });
    extensions.forEach(extension -> acquired.forEach(extension::onOwnershipAcquired));
  }

  private CompletableFuture<Response> handleExtensionRequest(Request request) {
    if (request.hasAwait()) {
      return waiters
          .awaitDecision(request.getAwait())
          .thenApply(response -> Response.newBuilder().setAwait(response).build());
    }
    if (request.hasEffect()) {
      return effectRequests.handleRequest(request);
    }
    WorkerExtension extension =
        extensions.stream()
            .filter(candidate -> candidate.getOperationCase() == request.getOperationCase())
            .findAny()
            .orElseThrow(
                () ->
                    new PinlogException(
                        ErrorCode.INVALID_ARGUMENT,
                        "Expected a request for a worker, found " + request.getOperationCase()));
    if (!extensionPermits.tryAcquire()) {
      throw new PinlogException(
          ErrorCode.OVERLOADED,
          "The worker is running its limit of %d deploy and projection requests"
              .formatted(MAX_EXTENSION_REQUESTS));
    }
    return CompletableFuture.supplyAsync(
            () -> extension.handleRequest(request), Thread::startVirtualThread)
        .whenComplete((response, error) -> extensionPermits.release());
  }

  private static Response createFailureResponse(Throwable error) {
    if (error instanceof OutOfMemoryError) {
      return Failures.createResponse(ErrorCode.UNAVAILABLE, "The worker is out of memory");
    }
    PinlogException failure = PinlogException.from(error);
    if (failure.getCode() == ErrorCode.INTERNAL) {
      LOG.error("A request failed", failure);
    }
    return failure.toResponse();
  }

  private final class LinkEvents implements StoreLink.Listener {
    private boolean ownerSent;

    @Override
    public void onAssignment(Assignment assignment) {
      if (!ownerSent) {
        ownerSent = true;
        link.sendOwner(owner);
      }
      applyAssignment(assignment);
    }

    @Override
    public void onNodeLoad(int cpuPercent, long queueDelayNanos) {
      throttle.setCpuPercent(cpuPercent);
      throttle.setQueueDelay(queueDelayNanos);
    }

    @Override
    public void onAcquisition(Acquisition acquisition) {
      partitions
          .findEntry(acquisition.getGroupId())
          .ifPresent(entry -> entry.partition().adoptAcquisition(acquisition));
    }

    @Override
    public void onWorkflowRequest(long callId, int slot, WorkflowRequest request) {
      try {
        workflowHandler.handleRequest(callId, slot, spans.startTrace(request), this::sendResult);
      } catch (RuntimeException | OutOfMemoryError e) {
        sendResult(callId, null, e);
      }
    }

    @Override
    public void onExtensionRequest(long callId, Request request) {
      try {
        var _ =
            handleExtensionRequest(request)
                .whenComplete((result, error) -> sendResult(callId, result, error));
      } catch (RuntimeException | OutOfMemoryError e) {
        sendResult(callId, null, e);
      }
    }

    private void sendResult(long callId, @Nullable Response result, @Nullable Throwable error) {
      link.sendResponse(
          callId, result != null ? result : createFailureResponse(requireNonNull(error)));
    }
  }

  private final class StreamEvents implements StreamListener {
    @Override
    public void onRecordsCommitted(int groupId, String streamId, List<StreamRecord> records) {
      partitions
          .findEntry(groupId)
          .ifPresent(entry -> entry.scanner().offerNewTasks(streamId, records));
    }

    @Override
    public void onAppend(String streamId, List<StreamRecord> records) {
      waiters.wakeWaiters(streamId, records);
      spans.reportCommit(streamId, records, environment::getTimeMs);
    }

    @Override
    public void onStreamResumed(int groupId) {
      partitions.findEntry(groupId).ifPresent(entry -> entry.scanner().requestFullScan());
    }

    @Override
    public void onShadowMismatch(ShadowMismatch mismatch) {
      extensions.forEach(extension -> extension.onShadowMismatch(mismatch));
    }

    @Override
    public void onPreviousReleaseFailed(Deployment deployment, ByteString release) {
      extensions.forEach(extension -> extension.onPreviousReleaseFailed(deployment, release));
    }
  }
}
