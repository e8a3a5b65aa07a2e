package io.pinlog.worker.task;

import io.pinlog.api.PinlogException;
import io.pinlog.api.Tasks;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.Task;
import io.pinlog.client.Futures;
import io.pinlog.client.WorkflowClient;
import io.pinlog.engine.Inputs;
import io.pinlog.worker.logic.HistoryReplayer;
import io.pinlog.worker.logic.LogicWatchdog;
import io.pinlog.worker.ownership.OwnedPartition;
import io.pinlog.worker.stream.StreamService;
import io.pinlog.worker.stream.TaskContext;
import java.time.Duration;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes single attempts at the tasks of one partition. Thread-safe, and every method blocks. */
final class TaskRunner {
  private static final Logger LOG = LoggerFactory.getLogger(TaskRunner.class);

  private static final long MIN_SIGNAL_BACKOFF_MS = 100;
  private static final long MAX_SIGNAL_BACKOFF_MS = 30_000;

  private static final Duration RECORD_RETRY_DELAY = Duration.ofMillis(100);

  private final OwnedPartition partition;
  private final StreamService streams;
  private final EffectRunner effects;
  private final WorkflowClient workflows;

  TaskRunner(
      OwnedPartition partition,
      StreamService streams,
      EffectRunner effects,
      WorkflowClient workflows) {
    this.partition = partition;
    this.streams = streams;
    this.effects = effects;
    this.workflows = workflows;
  }

  /** Runs {@code attempt}, which counts from 1, and appends the outcome if it is final. */
  TaskOutcome runAttempt(Task task, int attempt) throws InterruptedException {
    streams.yieldToFailoverBacklog(partition);
    TaskOutcome outcome =
        switch (task.getDecision().getKind()) {
          case START_TIMER ->
              new TaskOutcome.Finished(
                  timeMs -> Inputs.createTimerFired(task, Math.max(timeMs, task.getDueTimeMs())));
          case SEND_SIGNAL -> deliverSignal(task, attempt);
          default -> runEffect(task, attempt);
        };
    if (outcome instanceof TaskOutcome.Finished finished) {
      recordOutcome(task, finished);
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
      return effects.runAttempt(handler, task, attempt, () -> prepareTask(task).isPresent());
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
    Decision decision = task.getDecision();
    try {
      // Waits for as long as the client retries, so that two attempts never run at once.
      Futures.await(
          workflows.sendSignal(
              decision.getName(), Tasks.createIdempotencyKey(task), decision.getPayload()));
      return new TaskOutcome.Finished(timeMs -> Inputs.createSignalSent(task, null, timeMs));
    } catch (PinlogException e) {
      if (e.getCode() == ErrorCode.LOGIC_FAILED
          && e.getFailure().getReason().equals(LogicWatchdog.ABANDONED_REASON)) {
        return parkStream(task, context, e);
      }
      return switch (e.getCode()) {
        case REJECTED, NOT_FOUND, INVALID_ARGUMENT, LIMIT_EXCEEDED, UNKNOWN_VERSION ->
            new TaskOutcome.Finished(
                timeMs -> Inputs.createSignalSent(task, e.getFailure(), timeMs));
        default -> {
          LOG.debug(
              "Stream {}: attempt {} to signal {} failed: {}",
              task.getStreamId(),
              attempt,
              decision.getName(),
              e.getMessage());
          yield new TaskOutcome.Failed(
              Duration.ofMillis(
                  Math.min(
                      MIN_SIGNAL_BACKOFF_MS << Math.min(attempt - 1, 16), MAX_SIGNAL_BACKOFF_MS)));
        }
      };
    }
  }

  /** Retries the append, so that a transient failure does not run an effect again. */
  private void recordOutcome(Task task, TaskOutcome.Finished outcome) throws InterruptedException {
    while (true) {
      try {
        Futures.await(streams.finishTask(partition, task, outcome.inputFactory()));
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
