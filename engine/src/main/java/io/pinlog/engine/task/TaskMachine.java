package io.pinlog.engine.task;

import io.pinlog.api.Backoff;
import io.pinlog.api.Deliveries;
import io.pinlog.api.Failures;
import io.pinlog.api.PinlogException;
import io.pinlog.api.TaskKind;
import io.pinlog.api.Tasks;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.HandlerResponse;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.api.v1.Task;
import io.pinlog.api.v1.TaskAttempts;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The life of a pending task, for the worker and the test kit alike. Its whole state is the stored
 * {@link TaskAttempts}. It has no clock, thread or I/O of its own: equal answers of a {@link
 * TaskHost} give equal calls and results.
 *
 * <pre>
 * pending --the attempt fails, and may be repeated-------------> pending, after a backoff
 * pending --it succeeds, is finally refused, or was the last---> finished, by its outcome record
 * pending --the stream cannot apply an effect's event----------> kept
 * pending --the handler's result is invalid--------------------> kept, with a result that parks
 * pending --it was the last, and has no failure event----------> failed, until a handler creates one
 * kept    --the stream applies that event; no handler runs-----> finished
 * kept    --an operator discards the result--------------------> pending
 * </pre>
 *
 * <p>{@link Leases} has the states of a pending effect whose handler is remote.
 */
public final class TaskMachine {
  private static final Backoff SIGNAL_BACKOFF = new Backoff(100, 30_000);

  private final Task task;
  private final int attempt;
  private final TaskHost host;
  private boolean hasHandlerRun;

  private TaskMachine(Task task, int attempt, TaskHost host) {
    this.task = task;
    this.attempt = attempt;
    this.host = host;
  }

  /**
   * Makes {@code attempt}, which counts from 1, and stores its result. Throws {@code
   * UNKNOWN_VERSION} for an unknown kind of task, and whatever the host throws.
   */
  public static AttemptResult runAttempt(Task task, int attempt, TaskHost host)
      throws InterruptedException {
    TaskMachine machine = new TaskMachine(task, attempt, host);
    return switch (TaskKind.getKind(task)) {
      case TIMER -> host.fireTimer() ? new AttemptResult.Finished() : new AttemptResult.Skipped();
      case EFFECT -> host.prepareTask() ? machine.runEffect() : new AttemptResult.Skipped();
      case SIGNAL -> host.prepareTask() ? machine.deliverSignal() : new AttemptResult.Skipped();
      case CHILD -> host.prepareTask() ? machine.closeChild() : new AttemptResult.Skipped();
      case PARENT -> host.prepareTask() ? machine.notifyParent() : new AttemptResult.Skipped();
    };
  }

  /**
   * Returns the attempts with which the effect that has kept the result of {@code attempt} runs
   * again. Their count is higher, so that they replace the kept ones, and only once.
   */
  public static TaskAttempts discardResult(int attempt, long timeMs) {
    return createAttempts(
            attempt + 1,
            Failures.createFailure(
                ErrorCode.CONFLICT, "An operator discarded the result of attempt " + attempt),
            timeMs)
        .build();
  }

  private AttemptResult runEffect() throws InterruptedException {
    TaskAttempts earlier = host.loadAttempts();
    if (Tasks.hasKeptResult(earlier)) {
      // Another refusal of a kept result is no attempt: its handler has not run again.
      return finishEffect(
          earlier.hasResult() ? Optional.of(earlier.getResult()) : Optional.empty(),
          failure -> earlier);
    }
    TaskHost.Handler handler;
    Optional<Payload> event;
    try {
      handler = host.findHandler();
      HandlerResponse response;
      if (UnfinishedOutcomes.isFinalFailure(earlier)) {
        response = createFinalFailure(earlier.getLastFailure().getMessage());
      } else if (handler.isRemote() || Leases.isRemote(task)) {
        response = advanceRemoteEffect(handler);
      } else if (attempt > 1 && host.isCancellationRequested()) {
        response = createFinalFailure(describeEndOfRetries(earlier));
      } else {
        response = handler.runEffect(attempt).orElse(null);
        hasHandlerRun = true;
      }
      if (response == null) {
        return new AttemptResult.Skipped();
      }
      HandlerResponse.Thrown error = response.getThrown();
      if (!response.hasThrown()) {
        event = response.hasEvent() ? Optional.of(response.getEvent()) : Optional.empty();
      } else if (error.getNonRetryable()
          || attempt >= handler.getDefinition().getMaxAttempts()
          || isCancellationRequestedNow()) {
        event = createFailureEvent(handler, error.getMessage());
      } else {
        return failAttempt(
            Failures.createFailure(ErrorCode.LOGIC_FAILED, error.getDescription()),
            handler.getDefinition().computeBackoff(attempt).toMillis());
      }
    } catch (PinlogException e) {
      host.parkStream(e);
      return new AttemptResult.Skipped();
    }
    // Another attempt could end differently, so the task keeps an event that its stream refuses.
    int attemptCount = Math.max(attempt, earlier.getFailedCount() + 1);
    return finishEffect(
        event,
        failure -> {
          TaskAttempts.Builder kept =
              createAttempts(attemptCount, failure, host.getTimeMs())
                  .setHandlerFingerprint(handler.getFingerprint());
          event.ifPresent(kept::setResult);
          return kept.build();
        });
  }

  /** If the event fails, the attempt still counts, and no other follows. */
  private Optional<Payload> createFailureEvent(TaskHost.Handler handler, String message)
      throws InterruptedException {
    try {
      return handler.createFailureEvent(message);
    } catch (PinlogException e) {
      if (hasHandlerRun) {
        host.storeAttempts(
            UnfinishedOutcomes.createFinalFailure(attempt, message, host.getTimeMs()));
      }
      throw e;
    }
  }

  /** The request may have arrived during the attempt. */
  private boolean isCancellationRequestedNow() {
    try {
      return host.isCancellationRequested()
          || (host.prepareTask() && host.isCancellationRequested());
    } catch (PinlogException e) {
      // The attempt must still be stored. The next one checks again before its handler runs.
      return false;
    }
  }

  /** Returns the final failure, if there is one. The attempts themselves run elsewhere. */
  private @Nullable HandlerResponse advanceRemoteEffect(TaskHost.Handler handler)
      throws InterruptedException {
    if (task.getRemote().hasFinalFailure()) {
      return createFinalFailure(task.getRemote().getFinalFailure());
    }
    Task next =
        Leases.advanceTask(
            task, handler.isRemote(), host.isCancellationRequested(), host.getTimeMs());
    if (next != null) {
      host.replaceTask(next);
    }
    return null;
  }

  static String describeEndOfRetries(TaskAttempts earlier) {
    return "A cancellation request ended the retries after: "
        + earlier.getLastFailure().getMessage();
  }

  private static HandlerResponse createFinalFailure(String message) {
    return HandlerResponse.newBuilder()
        .setThrown(HandlerResponse.Thrown.newBuilder().setNonRetryable(true).setMessage(message))
        .build();
  }

  private AttemptResult closeChild() throws InterruptedException {
    String reason = Links.describeParentClose(task);
    host.appendOutcome(
        timeMs ->
            TaskRecords.createLinkClosed(task, Links.closeChild(task, reason, timeMs), timeMs));
    return new AttemptResult.Finished();
  }

  /** A completed child's outcome waits for a release that gives its query result. */
  private AttemptResult notifyParent() throws InterruptedException {
    try {
      host.reportResult(
          (status, state, timeMs) -> {
            if (state.isEmpty() && status == StreamStatus.STREAM_COMPLETED) {
              throw new PinlogException(
                  ErrorCode.LOGIC_FAILED,
                  "Stream %s: expected a query result for its parent, found that the replay or createView fails"
                      .formatted(task.getStreamId()));
            }
            return TaskRecords.createLinkClosed(
                task, Optional.of(Links.notifyParent(task, status, state, timeMs)), timeMs);
          });
    } catch (PinlogException e) {
      if (e.getCode() != ErrorCode.LOGIC_FAILED) {
        throw e;
      }
      return failAttempt(e.getFailure(), SIGNAL_BACKOFF.computeDelayMs(attempt - 1));
    }
    return new AttemptResult.Finished();
  }

  private AttemptResult finishEffect(
      Optional<Payload> event, Function<Failure, TaskAttempts> keptResultFactory)
      throws InterruptedException {
    Payload invalidResult = event.filter(UnfinishedOutcomes::isInvalidResult).orElse(null);
    if (invalidResult != null) {
      TaskAttempts kept =
          keptResultFactory.apply(
              Failures.createFailure(ErrorCode.LOGIC_FAILED, "The handler's result is invalid"));
      host.storeAttempts(kept);
      if (!host.isWorkflowClosed()) {
        host.parkStream(
            UnfinishedOutcomes.describeInvalidResult(task, kept.getFailedCount(), invalidResult));
        return new AttemptResult.Skipped();
      }
      // No logic would receive the event, and a parking would stop the workflow's other tasks.
      host.appendResult(
          timeMs -> TaskRecords.createEffectFinished(task, null, timeMs), keptResultFactory);
      return new AttemptResult.Finished();
    }
    host.appendResult(
        timeMs -> TaskRecords.createEffectFinished(task, event.orElse(null), timeMs),
        keptResultFactory);
    return new AttemptResult.Finished();
  }

  private AttemptResult deliverSignal() throws InterruptedException {
    DecisionKind kind = task.getDecision().getKind();
    SignalRequest.Builder signal =
        SignalRequest.newBuilder()
            .setStreamId(task.getDecision().getName())
            .setRequestId(Tasks.createIdempotencyKey(task))
            .setPayload(task.getDecision().getPayload())
            .setDeliveryId(Deliveries.fromTask(task).getId())
            .setDecisionKind(
                kind == DecisionKind.SEND_SIGNAL ? DecisionKind.DECISION_KIND_UNSPECIFIED : kind);
    if (task.hasTrace()) {
      signal.setParentTrace(task.getTrace());
    }
    Failure failure = sendSignal(signal).orElse(null);
    if (failure != null && Deliveries.isOperatorRefusal(failure) && !host.confirmRefusal()) {
      return failAttempt(
          Failures.createFailure(
              ErrorCode.UNAVAILABLE, "A reset of the sender has interrupted the delivery"),
          SIGNAL_BACKOFF.initialMs());
    }
    if (failure != null && !Deliveries.isFinalRefusal(failure)) {
      // Soon after a handoff the backoff is short, because the receiver's may be about to follow.
      return failAttempt(
          failure,
          Math.min(
              SIGNAL_BACKOFF.computeDelayMs(attempt - 1),
              Math.max(host.getHandoffAgeMs(), SIGNAL_BACKOFF.initialMs())));
    }
    if (failure != null
        && kind == DecisionKind.START_CHILD
        && Links.isParentClosedRefusal(failure)
        && host.isWorkflowClosed()) {
      // The next signal could start the child without a parent. It waits for the outcome below.
      host.refuseSignalsAfterStart(failure);
    }
    host.appendOutcome(timeMs -> TaskRecords.createSignalSent(task, failure, timeMs));
    return new AttemptResult.Finished();
  }

  /**
   * Listing the terminated links costs reads, so only the repetition after an exception has them.
   */
  private Optional<Failure> sendSignal(SignalRequest.Builder signal) throws InterruptedException {
    Optional<Failure> failure = host.sendSignal(signal.build());
    if (failure.filter(Links::isLogicException).isPresent()) {
      signal.addAllTerminatedLinks(host.listTerminatedLinks());
    }
    return signal.getTerminatedLinksCount() == 0 ? failure : host.sendSignal(signal.build());
  }

  private AttemptResult failAttempt(Failure failure, long backoffMs) throws InterruptedException {
    TaskAttempts attempts =
        createAttempts(attempt, failure, host.getTimeMs()).setBackoffMs(backoffMs).build();
    host.storeAttempts(attempts);
    return new AttemptResult.Failed(attempts);
  }

  static TaskAttempts.Builder createAttempts(int count, Failure failure, long timeMs) {
    return TaskAttempts.newBuilder()
        .setFailedCount(count)
        .setLastFailure(
            Failures.createFailure(failure.getCode(), "%.2000s".formatted(failure.getMessage())))
        .setFailureTimeMs(timeMs);
  }
}
