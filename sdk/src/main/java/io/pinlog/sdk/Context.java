package io.pinlog.sdk;

import java.time.Duration;
import java.time.Instant;
import java.util.UUID;

/**
 * Supplies one step's recorded inputs and collects its decisions, which take effect only once the
 * step commits. It is valid only during the call that receives it.
 */
public interface Context {
  /** Returns {@code TYPE/KEY}. */
  String getStreamId();

  String getKey();

  /** Returns the time recorded with this step, in millisecond precision. */
  Instant getTime();

  /** Returns a new ID, which is the same on every replay. It is predictable, so not a secret. */
  UUID createId();

  SeededRandom getRandom();

  /**
   * Logs {@code message} on the worker once this step has committed. A replay, a shadow and a
   * rejected signal log nothing. The message is not a decision, so changing it changes no digest.
   */
  default void logInfo(String message) {}

  /** Like {@link #logInfo}, at the warning level. */
  default void logWarning(String message) {}

  /** Publishes an event to projections and subscriptions. */
  void emitEvent(Object event);

  /** Delivers {@code event} to this workflow later, replacing any timer of the same name. */
  default void startTimer(String name, Duration delay, Object event) {
    startTimer(name, getTime().plus(delay), event);
  }

  void startTimer(String name, Instant dueTime, Object event);

  /** Cancels the timer, if it is pending. */
  void cancelTimer(String name);

  /** Runs the named {@link EffectHandler} at least once, and delivers its result as an event. */
  void scheduleEffect(String handlerName, Object request);

  /**
   * Like {@link #scheduleEffect(String, Object)}, with an idempotency key that follows only from
   * the stream ID, {@code handlerName} and {@code businessKey}. It therefore survives a reset and a
   * restore. Use it for payments.
   *
   * @param businessKey names the outside action within this workflow, such as an invoice number, in
   *     1 to 1,024 characters. Take it from an event or the state, never from this context's time,
   *     IDs or random numbers. Two effects with one key are one action for their receiver.
   */
  default void scheduleEffect(String handlerName, Object request, String businessKey) {
    throw new UnsupportedOperationException("This Context does not accept a businessKey");
  }

  /**
   * Signals another workflow, which applies this workflow's signals once and in order, or refuses
   * them. The outcome is recorded. Only a {@link RefusalHandler} receives a refusal as an event.
   */
  void sendSignal(String streamId, Object event);

  /**
   * Answers the signal of this step. A retry of the signal gets the same reply. Like an event, its
   * class has a {@link Schema}. Only a signal's first reply counts.
   *
   * @throws IllegalStateException if the step's input is not a signal
   */
  default void sendReply(Object reply) {
    throw new UnsupportedOperationException("This Context does not support replies");
  }

  /**
   * Lets the sender of this step's signal wait for {@link #sendReply(ReplyId, Object)}. A close or
   * a reset of the workflow abandons the reply.
   *
   * @throws IllegalStateException if the step's input is not a signal
   */
  default ReplyId deferReply() {
    throw new UnsupportedOperationException("This Context does not support replies");
  }

  /** Sends a reply that this workflow has deferred, unless it is already sent or abandoned. */
  default void sendReply(ReplyId id, Object reply) {
    throw new UnsupportedOperationException("This Context does not support replies");
  }

  /**
   * Starts the workflow {@code childId} with one of its start signals. Later signals to it follow
   * that start. A {@link ChildHandler} receives the child's outcome, also if it cannot start.
   */
  default void startChild(String childId, Object startEvent, ParentClosePolicy policy) {
    throw new UnsupportedOperationException("This Context does not support children");
  }

  /**
   * Asks the {@link CancellationHandler} of another workflow, such as a child, to cancel. The
   * request is delivered in order with this workflow's signals. A refusal is only recorded.
   */
  default void requestCancellation(String streamId, String reason) {
    throw new UnsupportedOperationException("This Context does not support cancellation requests");
  }

  /**
   * Closes the workflow after this step and returns {@code finalState}. Timers are cancelled;
   * scheduled effects and signals still run.
   */
  <S> S completeWorkflow(S finalState);

  /**
   * Returns the exception to throw to reject the signal, which then stores no event. Timers and
   * effect results cannot be rejected: throwing it for one of them parks the stream.
   */
  RuntimeException rejectSignal(String reason);
}
