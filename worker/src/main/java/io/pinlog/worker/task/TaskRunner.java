package io.pinlog.worker.task;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.pinlog.api.Backoff;
import io.pinlog.api.ClockLimits;
import io.pinlog.api.Deliveries;
import io.pinlog.api.Deployments;
import io.pinlog.api.Failures;
import io.pinlog.api.PinlogException;
import io.pinlog.api.StreamIds;
import io.pinlog.api.Tasks;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.Delivery;
import io.pinlog.api.v1.DeliveryId;
import io.pinlog.api.v1.DeliveryStatus;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.RecordAttemptsRequest;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.Task;
import io.pinlog.api.v1.TaskAttempts;
import io.pinlog.client.Futures;
import io.pinlog.client.StoreClient;
import io.pinlog.client.WorkflowClient;
import io.pinlog.engine.Inputs;
import io.pinlog.worker.logic.HistoryReplayer;
import io.pinlog.worker.logic.LogicWatchdog;
import io.pinlog.worker.ownership.OwnedPartition;
import io.pinlog.worker.stream.EffectInputFactory;
import io.pinlog.worker.stream.StreamService;
import io.pinlog.worker.stream.TaskContext;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes single attempts at the tasks of one partition. Thread-safe. */
final class TaskRunner {
  private static final Logger LOG = LoggerFactory.getLogger(TaskRunner.class);

  private static final Backoff SIGNAL_BACKOFF = new Backoff(100, 30_000);

  // About 6 s after the first attempt, so an ordinary rollout logs nothing.
  private static final int LOGGED_SIGNAL_ATTEMPT = 7;
  private static final int MAX_FAILURE_BYTES = 4 << 20;
  private static final Duration RECORD_RETRY_DELAY = Duration.ofMillis(100);

  private final OwnedPartition partition;
  private final StreamService streams;
  private final EffectRunner effects;
  private final TimerRunner timers;
  private final WorkflowClient workflows;
  private final StoreClient store;
  private final Cache<DeliveryId, Failure> lastFailures =
      Caffeine.newBuilder()
          .maximumWeight(MAX_FAILURE_BYTES)
          .weigher(
              (DeliveryId id, Failure failure) ->
                  id.getSerializedSize() + failure.getSerializedSize())
          .executor(Runnable::run)
          .build();

  /** By stream and task ID. A task that was queued before its result was stored lacks it. */
  private final Cache<String, TaskAttempts> keptResults =
      Caffeine.newBuilder()
          .maximumWeight(MAX_FAILURE_BYTES)
          .weigher(
              (String key, TaskAttempts attempts) -> key.length() + attempts.getSerializedSize())
          .executor(Runnable::run)
          .build();

  private volatile long handoffNanos;

  TaskRunner(
      OwnedPartition partition,
      StreamService streams,
      EffectRunner effects,
      TimerRunner timers,
      WorkflowClient workflows,
      StoreClient store) {
    this.store = store;
    this.partition = partition;
    this.streams = streams;
    this.effects = effects;
    this.timers = timers;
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
  TaskOutcome runAttempt(Task task, int attempt) throws InterruptedException {
    // A timer must not wait for a backlog that may be another application's.
    if (task.getDecision().getKind() != DecisionKind.START_TIMER
        || partition.getApplications().size() == 1) {
      streams.yieldToFailoverBacklog(partition);
    }
    TaskOutcome outcome =
        switch (task.getDecision().getKind()) {
          case START_TIMER -> {
            // The clock that made the timer due may have been corrected since.
            if (partition.getEnvironment().isTimeContradicted()
                || task.getDueTimeMs()
                    > partition.getEnvironment().getTimeMs() + ClockLimits.MAX_STEP_SKEW_MS) {
              yield new TaskOutcome.Skipped();
            }
            timers.fireTimers(task);
            yield new TaskOutcome.Fired();
          }
          case SEND_SIGNAL -> deliverSignal(task, attempt);
          default -> runEffect(task, attempt);
        };
    if (outcome instanceof TaskOutcome.Finished finished) {
      recordOutcome(task, finished);
    } else if (outcome instanceof TaskOutcome.Failed failed) {
      recordAttempts(
          createAttempts(
              task,
              attempt,
              failed.failure(),
              TaskAttempts.newBuilder().setBackoffMs(failed.backoff().toMillis())));
    }
    return outcome;
  }

  private Optional<TaskContext> prepareTask(Task task) {
    return Futures.await(streams.prepareTask(partition, task));
  }

  private TaskOutcome runEffect(Task task, int attempt) throws InterruptedException {
    TaskContext context = prepareTask(task).orElse(null);
    if (context == null) {
      return new TaskOutcome.Skipped();
    }
    try {
      EffectRunner.Handler handler =
          effects.findHandler(context, task).orElseThrow(() -> createMissingHandlerException(task));
      TaskAttempts kept = getKeptAttempts(task);
      // A deploy during the wait may have replaced the handler.
      TaskOutcome outcome =
          !kept.getHandlerFingerprint().isEmpty()
              ? EffectRunner.finishEffect(
                  task, Optional.of(kept.getResult()).filter(_ -> kept.hasResult()))
              : effects.runAttempt(
                  handler,
                  task,
                  attempt,
                  () -> prepareTask(task).filter(context::equals).isPresent());
      return outcome instanceof TaskOutcome.Finished finished
          ? new TaskOutcome.Finished(
              new EffectInputFactory(
                  context.assignment().getLogicVersion(),
                  context.deployment().getGeneration(),
                  failure ->
                      createKeptResult(
                          task, attempt, kept, handler, finished.inputFactory().apply(0), failure),
                  finished.inputFactory()))
          : outcome;
    } catch (PinlogException e) {
      if (!HistoryReplayer.isReplayFailure(e)) {
        throw e;
      }
      return parkStream(task, context, e);
    }
  }

  private TaskOutcome parkStream(Task task, TaskContext context, PinlogException cause) {
    Futures.await(
        streams.parkStream(
            partition,
            task.getStreamId(),
            context.deployment().getGeneration(),
            cause.getFailure()));
    return new TaskOutcome.Skipped();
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

  private TaskOutcome deliverSignal(Task task, int attempt) {
    TaskContext context = prepareTask(task).orElse(null);
    if (context == null) {
      return new TaskOutcome.Skipped();
    }
    String receiverId = task.getDecision().getName();
    DeliveryId id = Deliveries.fromTask(task).getId();
    SignalRequest.Builder signal =
        SignalRequest.newBuilder()
            .setStreamId(receiverId)
            .setRequestId(Tasks.createIdempotencyKey(task))
            .setPayload(task.getDecision().getPayload())
            .setDeliveryId(id);
    if (Deployments.findStreamType(context.deployment(), StreamIds.getType(receiverId)) != null) {
      signal.setMinGeneration(context.deployment().getGeneration());
    }
    try {
      Futures.await(workflows.sendSignal(signal.build()));
      lastFailures.invalidate(id);
      return new TaskOutcome.Finished(timeMs -> Inputs.createSignalSent(task, null, timeMs));
    } catch (PinlogException e) {
      if (Deliveries.isOperatorRefusal(e.getFailure()) && !confirmRefusal(task)) {
        lastFailures.invalidate(id);
        return new TaskOutcome.Failed(
            Failures.createFailure(
                ErrorCode.UNAVAILABLE, "A reset of the sender has interrupted the delivery"),
            Duration.ofMillis(SIGNAL_BACKOFF.initialMs()));
      }
      if (Deliveries.isFinalRefusal(e.getFailure())) {
        lastFailures.invalidate(id);
        logFailure(id, receiverId, "was refused", e);
        return new TaskOutcome.Finished(
            timeMs -> Inputs.createSignalSent(task, e.getFailure(), timeMs));
      }
      lastFailures.put(id, e.getFailure());
      if (attempt == LOGGED_SIGNAL_ATTEMPT) {
        logFailure(id, receiverId, "is still pending", e);
      }
      if (e.getCode() == ErrorCode.LOGIC_FAILED
          && e.getFailure().getReason().equals(LogicWatchdog.ABANDONED_REASON)) {
        return parkStream(task, context, e);
      }
      return new TaskOutcome.Failed(
          e.getFailure(), Duration.ofMillis(computeSignalBackoffMs(attempt)));
    }
  }

  /**
   * Returns whether the signal's refusal is final, and withdraws that of an interrupted reset. The
   * task must be checked after the refusal is read: the check waits for a running reset, and an
   * earlier one that has not cancelled the task is fenced.
   */
  private boolean confirmRefusal(Task task) {

    Delivery outcome = Futures.await(store.getDelivery(Deliveries.fromTask(task)));
    if (!Deliveries.canWithdrawRefusal(outcome)) {
      return outcome.getStatus() == DeliveryStatus.DELIVERY_REFUSED;
    }
    if (prepareTask(task).isPresent()) {
      Futures.await(store.withdrawRefusal(outcome));
    }
    return false;
  }

  /**
   * Soon after a handoff the backoff is short again, because the receiver's may be about to follow.
   */
  private long computeSignalBackoffMs(int attempt) {
    long handoffAgeMs = (partition.getEnvironment().getNanoTime() - handoffNanos) / 1_000_000;
    return Math.min(
        SIGNAL_BACKOFF.computeDelayMs(attempt - 1),
        Math.clamp(handoffAgeMs, SIGNAL_BACKOFF.initialMs(), SIGNAL_BACKOFF.maxMs()));
  }

  private static void logFailure(
      DeliveryId id, String receiverId, String status, PinlogException error) {
    LOG.warn(
        "Stream {}: delivery {} to {} {}: {}: {}",
        id.getSenderId(),
        Deliveries.formatId(id),
        receiverId,
        status,
        error.getCode(),
        error.getMessage());
  }

  private void recordOutcome(Task task, TaskOutcome.Finished outcome) throws InterruptedException {
    try {
      retryWrite(() -> streams.finishTask(partition, task, outcome.inputFactory()));
    } catch (PinlogException e) {
      // A step that a rollout or a migration has overtaken is refused without parking its stream.
      boolean isRefused =
          e.getCode() == ErrorCode.STREAM_PARKED
              || (!partition.isRevoked() && e.getCode() != ErrorCode.STREAM_DELETED);
      if (isRefused && outcome.inputFactory() instanceof EffectInputFactory effect) {
        // The store ignores this if the parking has stored the result.
        RecordAttemptsRequest request = effect.keptResultFactory().apply(e.getFailure());
        keptResults.put(createResultKey(task), request.getAttempts());
        recordAttempts(request);
      }
      throw e;
    }
  }

  /** Another attempt could end differently, so the task keeps the outcome that was refused. */
  private RecordAttemptsRequest createKeptResult(
      Task task,
      int attempt,
      TaskAttempts earlier,
      EffectRunner.Handler handler,
      StreamRecord input,
      Failure failure) {
    // The refusal of a kept outcome is no attempt: its handler has not run again.
    if (!earlier.getHandlerFingerprint().isEmpty()) {
      return createAttempts(task, earlier.getFailedCount(), failure, earlier.toBuilder());
    }
    TaskAttempts.Builder attempts =
        TaskAttempts.newBuilder().setHandlerFingerprint(effects.getFingerprint(handler));
    if (Inputs.hasEvent(input)) {
      attempts.setResult(input.getPayload());
    }
    return createAttempts(task, Math.max(attempt, earlier.getFailedCount() + 1), failure, attempts);
  }

  private static String createResultKey(Task task) {
    return task.getStreamId() + "\n" + task.getTaskId();
  }

  /** Only an operator discards a kept result, which raises the stored count of attempts. */
  private TaskAttempts getKeptAttempts(Task task) {
    TaskAttempts known =
        Objects.requireNonNullElse(
            keptResults.getIfPresent(createResultKey(task)), task.getAttempts());
    if (known.getHandlerFingerprint().isEmpty()) {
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

  private RecordAttemptsRequest createAttempts(
      Task task, int attempt, Failure failure, TaskAttempts.Builder attempts) {
    return RecordAttemptsRequest.newBuilder()
        .setStreamId(task.getStreamId())
        .setTaskId(task.getTaskId())
        .setAttempts(
            attempts
                .setFailedCount(attempt)
                .setLastFailure(
                    Failures.createFailure(
                        failure.getCode(), "%.2000s".formatted(failure.getMessage())))
                .setFailureTimeMs(partition.getEnvironment().getTimeMs()))
        .build();
  }

  private void recordAttempts(RecordAttemptsRequest request) throws InterruptedException {
    try {
      retryWrite(() -> store.recordAttempts(request));
    } catch (PinlogException e) {
      // This owner still counts the attempt, and its next write includes it.
      LOG.debug(
          "Stream {}: cannot store attempt {} of {}",
          request.getStreamId(),
          request.getAttempts().getFailedCount(),
          request.getTaskId(),
          e);
    }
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
}
