package io.pinlog.api;

import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.Task;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The only declaration of each kind of task. Other code asks for a property, or switches without a
 * default, so that the compiler lists what a new kind lacks.
 */
public enum TaskKind {
  TIMER(
      "timer",
      RecordKind.TIMER_FIRED,
      Order.DUE_TIME,
      OnClose.DELETE,
      OnReset.RESTART,
      OnMigration.NEEDS_READABLE_EVENT,
      OnDeletion.DELAYS_OWN_STREAM,
      OnRestore.CONTINUE),
  EFFECT(
      "effect",
      RecordKind.EFFECT_FINISHED,
      Order.NONE,
      OnClose.CONTINUE,
      OnReset.CANCEL,
      OnMigration.NEEDS_HANDLER,
      OnDeletion.DELAYS_OWN_STREAM,
      OnRestore.REPEAT_OUTSIDE),
  SIGNAL(
      "signal",
      RecordKind.SIGNAL_SENT,
      Order.PER_RECEIVER,
      OnClose.CONTINUE,
      OnReset.CANCEL_AT_RECEIVER,
      OnMigration.NEEDS_REFUSAL_HANDLER,
      OnDeletion.DELAYS_RECEIVER_TOO,
      OnRestore.MATCH_RECEIVER),
  /** A parent's link to a child. It ends with the child's outcome, or after the parent's close. */
  CHILD(
      "child",
      RecordKind.CHILD_FINISHED,
      Order.NONE,
      OnClose.START,
      OnReset.CLOSE_CHILD,
      OnMigration.NEEDS_CHILD_HANDLER,
      OnDeletion.DELAYS_OWN_STREAM,
      OnRestore.CONTINUE),
  /** A child's link to its parent. It ends with the decision that sends the child's outcome. */
  PARENT(
      "parent",
      RecordKind.LINK_CLOSED,
      Order.NONE,
      OnClose.START,
      OnReset.KEEP,
      OnMigration.CONTINUE,
      OnDeletion.DELAYS_OWN_STREAM,
      OnRestore.CONTINUE);

  /** The order in which one stream's tasks of a kind run. */
  public enum Order {
    /** By due time, then by decision. A task replaces the one with its name. */
    DUE_TIME,
    /** By decision, among those whose name is the same stream ID. */
    PER_RECEIVER,
    NONE
  }

  /** What happens to a pending task when its workflow completes or is cancelled. */
  public enum OnClose {
    DELETE,
    /** It still runs, and its outcome is appended without reaching the logic. */
    CONTINUE,
    /** It is due only while the workflow is closed. Such a task is a link. */
    START
  }

  /** What a {@code RESET} record does with the pending tasks of a kind. */
  public enum OnReset {
    /** It deletes all of them, and repeats the decisions of those that the restored state has. */
    RESTART,
    /** It names those that the restored state lacks in {@code CANCEL_TASK} decisions. */
    CANCEL,
    /** Like {@link #CANCEL}, after each receiver has stored a refusal. */
    CANCEL_AT_RECEIVER,
    /** Like {@link #CANCEL}, and applies the child's close policy if the operator says so. */
    CLOSE_CHILD,
    /** It belongs to no state, and stays as it is. */
    KEEP,
    /** No reset may cross such a task. A new kind starts here, until its resets are modelled. */
    REFUSE
  }

  /** What the target of a migration needs, so that a pending task cannot park the stream. */
  public enum OnMigration {
    /** Its logic reads the decision's payload. */
    NEEDS_READABLE_EVENT,
    /** Its release has a handler that reads the request, and whose results its logic reads. */
    NEEDS_HANDLER,
    /** Its logic receives the outcomes of children, if the source's does. */
    NEEDS_CHILD_HANDLER,
    /** Its logic receives the refusals of signals, if the source's does. */
    NEEDS_REFUSAL_HANDLER,
    CONTINUE
  }

  /** Which streams cannot be deleted while a task is pending. */
  public enum OnDeletion {
    DELAYS_OWN_STREAM,
    /** Also the receiver that has applied it, until the sender has recorded that. */
    DELAYS_RECEIVER_TOO
  }

  /** What a restored cluster does with a task that is pending in the backup. */
  public enum OnRestore {
    /** It has no consequence outside its stream. */
    CONTINUE,
    /** It may repeat an outside action, so its key must never denote another request. */
    REPEAT_OUTSIDE,
    /**
     * The backup's cut includes the decision of each delivery, and the delivery of each outcome.
     */
    MATCH_RECEIVER
  }

  /** The kinds in the order of their declarations. Unlike {@link #values}, this is not copied. */
  public static final List<TaskKind> ALL = List.of(values());

  private final String label;
  private final String idPrefix;
  private final RecordKind outcomeKind;
  private final Order order;
  private final OnClose onClose;
  private final OnReset onReset;
  private final OnMigration onMigration;
  private final OnDeletion onDeletion;
  private final OnRestore onRestore;

  TaskKind(
      String label,
      RecordKind outcomeKind,
      Order order,
      OnClose onClose,
      OnReset onReset,
      OnMigration onMigration,
      OnDeletion onDeletion,
      OnRestore onRestore) {
    this.label = label;
    idPrefix = label + ":";
    this.outcomeKind = outcomeKind;
    this.order = order;
    this.onClose = onClose;
    this.onReset = onReset;
    this.onMigration = onMigration;
    this.onDeletion = onDeletion;
    this.onRestore = onRestore;
  }

  /** Returns the kind of the task that a decision creates, if it creates one. */
  public static @Nullable TaskKind findKind(DecisionKind decision) {
    return switch (decision) {
      case START_TIMER -> TIMER;
      case SCHEDULE_EFFECT -> EFFECT;
      case SEND_SIGNAL, START_CHILD, NOTIFY_PARENT, TERMINATE_CHILD, REQUEST_CANCEL -> SIGNAL;
      case AWAIT_CHILD -> CHILD;
      case AWAIT_PARENT -> PARENT;
      case EMIT_EVENT,
          SEND_REPLY,
          DEFER_REPLY,
          CANCEL_TIMER,
          COMPLETE_WORKFLOW,
          CANCEL_TASK,
          DECISION_KIND_UNSPECIFIED,
          UNRECOGNIZED ->
          null;
    };
  }

  public static TaskKind getKind(Task task) {
    return getKind(task.getDecision().getKind());
  }

  /** Throws {@code UNKNOWN_VERSION} unless this build knows a task of {@code decision}. */
  public static TaskKind getKind(DecisionKind decision) {
    TaskKind kind = findKind(decision);
    if (kind == null) {
      throw new PinlogException(
          ErrorCode.UNKNOWN_VERSION, "expected the decision kind of a task, found " + decision);
    }
    return kind;
  }

  public static @Nullable TaskKind findById(String taskId) {
    return ALL.stream().filter(kind -> taskId.startsWith(kind.idPrefix)).findAny().orElse(null);
  }

  /** Returns the kind whose tasks a record of {@code kind} finishes, if there is one. */
  public static @Nullable TaskKind findByOutcome(RecordKind kind) {
    for (TaskKind taskKind : ALL) {
      if (taskKind.outcomeKind == kind) {
        return taskKind;
      }
    }
    return null;
  }

  /**
   * Returns the ID of the task of the decision at {@code index} in the record at {@code position}.
   */
  public String createTaskId(long position, int index, String decisionName) {
    return idPrefix
        + switch (order) {
          case DUE_TIME -> decisionName;
          case PER_RECEIVER, NONE -> position + ":" + index;
        };
  }

  /** Returns the name of this kind in metrics and task IDs. */
  public String getLabel() {
    return label;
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

  public OnClose getOnClose() {
    return onClose;
  }

  public OnMigration getOnMigration() {
    return onMigration;
  }

  public OnDeletion getOnDeletion() {
    return onDeletion;
  }

  public OnRestore getOnRestore() {
    return onRestore;
  }
}
