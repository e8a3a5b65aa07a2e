package io.pinlog.api;

import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.Task;
import org.jspecify.annotations.Nullable;

/**
 * The only declaration of each kind of task. Other code asks for a property, or switches without a
 * default, so that the compiler lists what a new kind lacks.
 */
public enum TaskKind {
  TIMER("timer:", RecordKind.TIMER_FIRED, Order.DUE_TIME, OnReset.RESTART),
  EFFECT("effect:", RecordKind.EFFECT_FINISHED, Order.NONE, OnReset.CANCEL),
  SIGNAL("signal:", RecordKind.SIGNAL_SENT, Order.PER_RECEIVER, OnReset.CANCEL_AT_RECEIVER);

  /** The order in which one stream's tasks of a kind run. */
  public enum Order {
    /** By due time, then by decision. A task replaces the one with its name. */
    DUE_TIME,
    /** By decision, among those whose name is the same stream ID. */
    PER_RECEIVER,
    NONE
  }

  /** What a {@code RESET} record does with the pending tasks of a kind. */
  public enum OnReset {
    /** It deletes all of them, and repeats the decisions of those that the restored state has. */
    RESTART,
    /** It names those that the restored state lacks in {@code CANCEL_TASK} decisions. */
    CANCEL,
    /** Like {@link #CANCEL}, after each receiver has stored a refusal. */
    CANCEL_AT_RECEIVER,
    /** No reset may cross such a task. A new kind starts here, until its resets are modelled. */
    REFUSE
  }

  private final String idPrefix;
  private final RecordKind outcomeKind;
  private final Order order;
  private final OnReset onReset;

  TaskKind(String idPrefix, RecordKind outcomeKind, Order order, OnReset onReset) {
    this.idPrefix = idPrefix;
    this.outcomeKind = outcomeKind;
    this.order = order;
    this.onReset = onReset;
  }

  /** Returns the kind of the task that a decision creates, if it creates one. */
  public static @Nullable TaskKind findKind(DecisionKind decision) {
    return switch (decision) {
      case START_TIMER -> TIMER;
      case SCHEDULE_EFFECT -> EFFECT;
      case SEND_SIGNAL -> SIGNAL;
      case EMIT_EVENT,
          CANCEL_TIMER,
          COMPLETE_WORKFLOW,
          CANCEL_TASK,
          DECISION_KIND_UNSPECIFIED,
          UNRECOGNIZED ->
          null;
    };
  }

  /** Throws {@code UNKNOWN_VERSION} if this build does not know the kind of {@code task}. */
  public static TaskKind getKind(Task task) {
    TaskKind kind = findKind(task.getDecision().getKind());
    if (kind == null) {
      throw new PinlogException(
          ErrorCode.UNKNOWN_VERSION,
          "Stream %s: expected a known kind of task for %s, found decision kind %d"
              .formatted(task.getStreamId(), task.getTaskId(), task.getDecision().getKindValue()));
    }
    return kind;
  }

  /** Returns the start of each task ID, which ends with a colon. */
  public String getIdPrefix() {
    return idPrefix;
  }

  /** Returns the kind of the record that finishes a task. */
  public RecordKind getOutcomeKind() {
    return outcomeKind;
  }

  public Order getOrder() {
    return order;
  }

  public OnReset getOnReset() {
    return onReset;
  }
}
