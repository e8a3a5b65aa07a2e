package io.pinlog.worker.task;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.pinlog.api.ClockLimits;
import io.pinlog.api.Deliveries;
import io.pinlog.api.Deployments;
import io.pinlog.api.Failures;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.StreamIds;
import io.pinlog.api.TaskTable;
import io.pinlog.api.Tasks;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.Delivery;
import io.pinlog.api.v1.DeliveryId;
import io.pinlog.api.v1.DeliveryStatus;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.PendingTask;
import io.pinlog.api.v1.RecordAttemptsRequest;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.api.v1.Task;
import io.pinlog.api.v1.TaskAttempts;
import io.pinlog.client.Futures;
import io.pinlog.client.StoreClient;
import io.pinlog.client.WorkflowClient;
import io.pinlog.engine.task.AttemptResult;
import io.pinlog.engine.task.Links;
import io.pinlog.engine.task.TaskHost;
import io.pinlog.engine.task.TaskMachine;
import io.pinlog.engine.task.UnfinishedOutcomes;
import io.pinlog.worker.logic.HistoryReplayer;
import io.pinlog.worker.logic.LogicWatchdog;
import io.pinlog.worker.ownership.OwnedPartition;
import io.pinlog.worker.stream.EffectInputFactory;
import io.pinlog.worker.stream.StreamService;
import io.pinlog.worker.stream.TaskContext;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects {@link TaskMachine} to the cluster, for the tasks of one partition. Thread-safe. */
final class TaskRunner {
  private static final Logger LOG = LoggerFactory.getLogger(TaskRunner.class);

  // About 6 s after the first attempt, so an ordinary rollout logs nothing.
  private static final int LOGGED_SIGNAL_ATTEMPT = 7;
  private static final int MAX_FAILURE_BYTES = 4 << 20;
  private static final int MAX_CACHED_STEP_COUNT = 256;
  private static final Duration RECORD_RETRY_DELAY = Duration.ofMillis(100);

  private final OwnedPartition partition;
  private final StreamService streams;
  private final EffectRunner effects;
  private final TimerRunner timers;
  private final RemoteTasks remoteTasks;
  private final WorkflowClient workflows;
  private final StoreClient store;
  private final AncestorTerminations ancestors;
  private final Cache<DeliveryId, Failure> lastFailures =
      Caffeine.newBuilder()
          .maximumWeight(MAX_FAILURE_BYTES)
          .weigher(
              (DeliveryId id, Failure failure) ->
                  id.getSerializedSize() + failure.getSerializedSize())
          .executor(Runnable::run)
          .build();

  /**
   * By stream and task ID. A task that was queued before its result or its final failure was stored
   * lacks it.
   */
  private final Cache<String, TaskAttempts> keptResults =
      Caffeine.newBuilder()
          .maximumWeight(MAX_FAILURE_BYTES)
          .weigher(
              (String key, TaskAttempts attempts) -> key.length() + attempts.getSerializedSize())
          .executor(Runnable::run)
          .build();

  /** By the delivery ID of a step, without an index. One step may start many children. */
  private final Cache<DeliveryId, CompletableFuture<IntUnaryOperator>> childDepths =
      Caffeine.newBuilder().maximumSize(MAX_CACHED_STEP_COUNT).executor(Runnable::run).build();

  /** The step of each running attempt that has a local handler. */
  private final Multiset<StepKey> localSteps = ConcurrentHashMultiset.create();

  private volatile long handoffNanos;

  private record StepKey(String streamId, long position) {}

  TaskRunner(
      OwnedPartition partition,
      StreamService streams,
      EffectRunner effects,
      TimerRunner timers,
      RemoteTasks remoteTasks,
      WorkflowClient workflows,
      StoreClient store,
      AncestorTerminations ancestors) {
    this.ancestors = ancestors;
    this.store = store;
    this.partition = partition;
    this.streams = streams;
    this.effects = effects;
    this.timers = timers;
    this.remoteTasks = remoteTasks;
    this.workflows = workflows;
    handoffNanos = partition.getEnvironment().getNanoTime();
  }

  void recordHandoff() {
    handoffNanos = partition.getEnvironment().getNanoTime();
  }

  Optional<Failure> findLastFailure(DeliveryId id) {
    return Optional.ofNullable(lastFailures.getIfPresent(id));
  }

  /** Blocks for {@code attempt}, which counts from 1, and appends the outcome if it is final. */
  AttemptResult runAttempt(Task task, TaskQueue queue, int attempt) throws InterruptedException {
    // A timer must not wait for a backlog that may be another application's.
    if (!TaskTable.isTimer(task) || partition.getApplications().size() == 1) {
      streams.yieldToFailoverBacklog(partition);
    }
    Attempt host = new Attempt(task, queue, attempt);
    try {
      return TaskMachine.runAttempt(task, attempt, host);
    } finally {
      if (host.isLocal) {
        localSteps.remove(host.createStepKey());
      }
    }
  }

  private int getChildDepth(DeliveryId start) {
    DeliveryId step = start.toBuilder().clearDecisionIndex().build();
    CompletableFuture<IntUnaryOperator> depths = childDepths.getIfPresent(step);
    if (depths == null || depths.isCompletedExceptionally()) {
      CompletableFuture<StreamRecord> firstRecord = store.readRecord(step.getSenderId(), 0);
      depths =
          firstRecord.thenCombine(
              step.getPosition() == 0
                  ? firstRecord
                  : store.readRecord(step.getSenderId(), step.getPosition()),
              Links::computeChildDepths);
      childDepths.put(step, depths);
    }
    return Futures.await(depths).applyAsInt(start.getDecisionIndex());
  }

  private static PinlogException createMissingHandlerException(Task task) {
    Payload request = task.getDecision().getPayload();
    return new PinlogException(
        ErrorCode.UNKNOWN_VERSION,
        "Stream %s: expected a handler of effect %s for %s (schema version %d), found none"
            .formatted(
                task.getStreamId(),
                task.getDecision().getName(),
                request.getType(),
                request.getSchemaVersion()));
  }

  /** Retries {@code write}, so that a transient failure does not run an effect again. */
  private void retryWrite(Supplier<CompletableFuture<?>> write) throws InterruptedException {
    while (true) {
      try {
        Futures.await(write.get());
        return;
      } catch (PinlogException e) {
        if (!e.isRetryable() || partition.isRevoked()) {
          throw e;
        }
        partition.getEnvironment().sleepFor(RECORD_RETRY_DELAY);
      }
    }
  }

  /** The host of one attempt. */
  private final class Attempt implements TaskHost {
    private final Task task;
    private final TaskQueue queue;
    private final int number;
    private @Nullable TaskContext context;
    private boolean isLocal;

    Attempt(Task task, TaskQueue queue, int number) {
      this.queue = queue;
      this.task = task;
      this.number = number;
    }

    @Override
    public long getTimeMs() {
      return partition.getEnvironment().getTimeMs();
    }

    @Override
    public boolean fireTimer() {
      // The clock that made the timer due may have been corrected since.
      if (partition.getEnvironment().isTimeContradicted()
          || task.getDueTimeMs() > getTimeMs() + ClockLimits.MAX_STEP_SKEW_MS) {
        return false;
      }
      timers.fireTimers(task);
      return true;
    }

    @Override
    public boolean prepareTask() {
      context = findContext().orElse(null);
      return context != null;
    }

    @Override
    public boolean isCancellationRequested() {
      return context != null && context.isCancellationRequested();
    }

    @Override
    public List<String> listTerminatedLinks() {
      return requireNonNull(context).pendingTasks().listLaterTerminations(task.getTaskId()).stream()
          .map(
              termination ->
                  Links.getTerminatedLinkId(
                      termination,
                      Futures.await(
                          store.readRecord(task.getStreamId(), termination.getPosition()))))
          .toList();
    }

    @Override
    public boolean isWorkflowClosed() {
      return Futures.await(store.loadHead(task.getStreamId())).getHead().getStatus()
          != StreamStatus.STREAM_OPEN;
    }

    @Override
    public void reportResult(ResultReporter reporter) throws InterruptedException {
      retryWrite(() -> streams.reportResult(partition, task, reporter));
    }

    private Optional<TaskContext> findContext() {
      return Futures.await(streams.prepareTask(partition, task));
    }

    private Deployment getDeployment() {
      return requireNonNull(context).deployment();
    }

    /** Only an operator discards a kept result, which raises the stored count of attempts. */
    @Override
    public TaskAttempts loadAttempts() {
      TaskAttempts known =
          Objects.requireNonNullElse(keptResults.getIfPresent(getResultKey()), task.getAttempts());
      if (!Tasks.hasKeptResult(known)) {
        return known;
      }
      return Futures.await(store.listTasks(task.getStreamId(), task.getTaskId(), 1))
          .getTasksList()
          .stream()
          .filter(stored -> stored.getTaskId().equals(task.getTaskId()))
          .map(Task::getAttempts)
          .filter(stored -> stored.getFailedCount() > known.getFailedCount())
          .findAny()
          .orElse(known);
    }

    private String getResultKey() {
      return task.getStreamId() + "\n" + task.getTaskId();
    }

    @Override
    public void storeAttempts(TaskAttempts attempts) throws InterruptedException {
      if (Tasks.hasKeptResult(attempts) || UnfinishedOutcomes.isFinalFailure(attempts)) {
        keptResults.put(getResultKey(), attempts);
      }
      try {
        retryWrite(() -> store.recordAttempts(createRequest(attempts)));
      } catch (PinlogException e) {
        // This owner still counts the attempt, and its next write includes it.
        LOG.debug(
            "Stream {}: cannot store attempt {} of {}",
            task.getStreamId(),
            attempts.getFailedCount(),
            task.getTaskId(),
            e);
      }
    }

    @Override
    public void replaceTask(Task next) throws InterruptedException {
      // A wrong clock must not end a lease.
      partition.getEnvironment().getRecordTimeMs(task.getStreamId());
      var remote = next.getRemote().toBuilder().setGeneration(getDeployment().getGeneration());
      // The store cannot tell an effect that a former, local handler still runs from an unstarted
      // one.
      remoteTasks.replaceTask(
          task,
          next.toBuilder().setRemote(remote).build(),
          /* queuesStep= */ !localSteps.contains(createStepKey()));
    }

    private RecordAttemptsRequest createRequest(TaskAttempts attempts) {
      return RecordAttemptsRequest.newBuilder()
          .setStreamId(task.getStreamId())
          .setTaskId(task.getTaskId())
          .setAttempts(attempts)
          .build();
    }

    @Override
    public Handler findHandler() {
      TaskContext prepared = requireNonNull(context);
      // A deploy during the wait for a permit may have replaced the handler.
      Handler handler =
          effects
              .findHandler(
                  prepared, task, queue, () -> findContext().filter(prepared::equals).isPresent())
              .orElseThrow(() -> createMissingHandlerException(task));
      if (!handler.isRemote() && !isLocal) {
        isLocal = true;
        localSteps.add(createStepKey());
      }
      return handler;
    }

    private StepKey createStepKey() {
      return new StepKey(task.getStreamId(), task.getPosition());
    }

    @Override
    public Optional<Failure> sendSignal(SignalRequest signal) throws InterruptedException {
      SignalRequest.Builder request = signal.toBuilder();
      String receiverType = StreamIds.getType(signal.getStreamId());
      if (Deployments.findStreamType(getDeployment(), receiverType) != null) {
        request.setMinGeneration(getDeployment().getGeneration());
      }
      if (signal.getDecisionKind() == DecisionKind.START_CHILD
          && requireNonNull(context).mayHaveParent()
          && partition.getFeatureLevel() >= FeatureLevels.FIFTH_LEVEL) {
        request.setChildDepth(getChildDepth(signal.getDeliveryId()));
      }
      if (Links.isRecursiveStart(request)) {
        Optional<Failure> delay = checkTermination(request);
        if (delay.isPresent()) {
          recordFailure(signal, delay.get());
          return delay;
        }
      }
      try {
        Futures.await(workflows.sendSignal(request.build()));
        lastFailures.invalidate(signal.getDeliveryId());
        return Optional.empty();
      } catch (PinlogException e) {
        recordFailure(signal, e.getFailure());
        if (e.getCode() == ErrorCode.LOGIC_FAILED
            && e.getFailure().getReason().equals(LogicWatchdog.ABANDONED_REASON)) {
          // Each further attempt would cost the receiver's worker another thread.
          parkStream(e);
        }
        return Optional.of(e.getFailure());
      }
    }

    /**
     * Returns why {@code start} must wait for an ancestor's termination. Once that has closed the
     * sender, it marks {@code start} instead, so that its receiver refuses it.
     */
    private Optional<Failure> checkTermination(SignalRequest.Builder start)
        throws InterruptedException {
      if (!isWorkflowClosed()) {
        return ancestors
            .findClosedAncestor(task.getStreamId())
            .map(
                ancestorId ->
                    Failures.createFailure(
                        ErrorCode.UNAVAILABLE,
                        "The start waits for the termination that the close of %s has begun"
                            .formatted(ancestorId)));
      }
      String linkId = Links.getStartedLinkId(start.getDeliveryId());
      // An operator may have detached the child.
      if (requireNonNull(context).pendingTasks().findTask(linkId) != null
          || listTerminatedLinks().contains(linkId)) {
        start.addTerminatedLinks(linkId);
      }
      return Optional.empty();
    }

    @Override
    public void refuseSignalsAfterStart(Failure refusal) {
      // The attempt's own context may precede the step that has closed the sender.
      List<PendingTask> signals =
          findContext()
              .orElseThrow(
                  () ->
                      new PinlogException(
                          ErrorCode.UNAVAILABLE,
                          "Stream %s: task %s is no longer runnable"
                              .formatted(task.getStreamId(), task.getTaskId())))
              .pendingTasks()
              .listSignalsAfterStart(task.getTaskId());
      if (signals.isEmpty() || hasReceiver()) {
        return;
      }
      for (PendingTask signal : signals) {
        for (Task stored :
            Futures.await(store.listTasks(task.getStreamId(), signal.getTaskId(), 1))
                .getTasksList()) {
          if (stored.getTaskId().equals(signal.getTaskId())) {
            refuseDelivery(stored, refusal);
          }
        }
      }
      // This changes nothing, but a backup that has the start's outcome then has those refusals
      // too.
      refuseDelivery(task, refusal);
    }

    private void refuseDelivery(Task signal, Failure refusal) {
      Futures.await(
          store.refuseDelivery(
              Deliveries.fromTask(signal).toBuilder().setFailure(refusal).build()));
    }

    /** A deleted receiver counts, because it refuses each signal itself. */
    private boolean hasReceiver() {
      try {
        return Futures.await(store.loadHead(task.getDecision().getName())).hasHead();
      } catch (PinlogException e) {
        if (e.getCode() != ErrorCode.STREAM_DELETED) {
          throw e;
        }
        return true;
      }
    }

    private void recordFailure(SignalRequest signal, Failure failure) {
      boolean isRefusal = Deliveries.isFinalRefusal(failure);
      if (isRefusal) {
        lastFailures.invalidate(signal.getDeliveryId());
      } else {
        lastFailures.put(signal.getDeliveryId(), failure);
      }
      if (isRefusal || number == LOGGED_SIGNAL_ATTEMPT) {
        LOG.warn(
            "Stream {}: delivery {} to {} {}: {}: {}",
            task.getStreamId(),
            Deliveries.formatId(signal.getDeliveryId()),
            signal.getStreamId(),
            isRefusal ? "was refused" : "is still pending",
            failure.getCode(),
            failure.getMessage());
      }
    }

    /**
     * The task must be checked after the refusal is read: the check waits for a running reset, and
     * an earlier one that has not cancelled the task is fenced.
     */
    @Override
    public boolean confirmRefusal() {
      Delivery outcome = Futures.await(store.getDelivery(Deliveries.fromTask(task)));
      if (!Deliveries.canWithdrawRefusal(outcome)) {
        return outcome.getStatus() == DeliveryStatus.DELIVERY_REFUSED;
      }
      if (findContext().isPresent()) {
        Futures.await(store.withdrawRefusal(outcome));
      }
      return false;
    }

    @Override
    public long getHandoffAgeMs() {
      return (partition.getEnvironment().getNanoTime() - handoffNanos) / 1_000_000;
    }

    @Override
    public void appendOutcome(LongFunction<StreamRecord> inputFactory) throws InterruptedException {
      retryWrite(() -> streams.finishTask(partition, task, inputFactory));
    }

    @Override
    public void appendResult(
        LongFunction<StreamRecord> inputFactory, Function<Failure, TaskAttempts> keptResultFactory)
        throws InterruptedException {
      try {
        appendOutcome(
            new EffectInputFactory(
                requireNonNull(context).assignment().getLogicVersion(),
                getDeployment().getGeneration(),
                keptResultFactory.andThen(this::createRequest),
                inputFactory));
        keptResults.invalidate(getResultKey());
      } catch (PinlogException e) {
        if (EffectInputFactory.isOutdatedResult(e.getFailure())) {
          // Keeping it would park the stream. The handler that is bound now repeats the attempt.
          throw e;
        }
        // A step that a rollout or a migration has overtaken is refused without parking its stream.
        // The store ignores the attempts if a parking has stored them.
        if (e.getCode() == ErrorCode.STREAM_PARKED
            || (!partition.isRevoked() && e.getCode() != ErrorCode.STREAM_DELETED)) {
          storeAttempts(keptResultFactory.apply(e.getFailure()));
        }
        throw e;
      }
    }

    @Override
    public void parkStream(PinlogException cause) {
      if (!HistoryReplayer.isReplayFailure(cause)) {
        throw cause;
      }
      Futures.await(
          streams.parkStream(
              partition, task.getStreamId(), getDeployment().getGeneration(), cause.getFailure()));
    }
  }
}
