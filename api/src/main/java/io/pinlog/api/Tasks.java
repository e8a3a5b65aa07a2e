package io.pinlog.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamRecordOrBuilder;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.api.v1.Task;
import io.pinlog.api.v1.TaskAttempts;
import java.util.List;
import java.util.function.Predicate;

/**
 * Derives a stream's pending tasks and status from its records, as each {@link TaskKind} declares.
 */
public final class Tasks {
  /** Starts the request IDs that Pinlog generates. A client's request ID must not. */
  public static final String RESERVED_REQUEST_ID_PREFIX = "pinlog:";

  public static final String TIMER_ID_PREFIX = TaskKind.TIMER.getIdPrefix();
  public static final String SIGNAL_ID_PREFIX = TaskKind.SIGNAL.getIdPrefix();

  /** The due time of a link while its workflow is open: the end of the year 9999. */
  public static final long NEVER_DUE_TIME_MS = 253_402_300_799_999L;

  private static final int MAX_DESCRIBED_RESULT_BYTES = 1024;

  /** Receives the changes to one stream's pending tasks, in the order in which they apply. */
  public interface Listener {
    /** Adds a task, or replaces the one with the same ID. */
    void putTask(Task task);

    /** Like {@link #putTask(Task)}, with the index of the task's decision in its record. */
    default void putTask(Task task, int decisionIndex) {
      putTask(task);
    }

    /** Deletes a task, if it exists. */
    void deleteTask(String taskId);

    /** Deletes every task of {@code kind}. */
    void deleteTasks(TaskKind kind);
  }

  private Tasks() {}

  /** Reports the task changes of {@code record}, whose position must be set. */
  public static void deriveChanges(
      String streamId, StreamRecordOrBuilder record, Listener listener) {
    deriveChanges(streamId, record.getPosition(), record, listener);
  }

  public static void deriveChanges(
      String streamId, long position, StreamRecordOrBuilder record, Listener listener) {
    boolean isReset = record.getKind() == RecordKind.RESET;
    if (isReset) {
      deleteTasks(listener, kind -> kind.getOnReset() == TaskKind.OnReset.RESTART);
    } else if (!record.getTaskId().isEmpty()) {
      listener.deleteTask(record.getTaskId());
      if (isRefusedStart(record)) {
        listener.deleteTask(getChildLinkId(record.getTaskId()));
      }
    }
    for (int index = 0; index < record.getDecisionsCount(); index++) {
      Decision decision = record.getDecisions(index);
      if (TaskKind.findKind(decision.getKind()) != null) {
        listener.putTask(createTask(streamId, position, index, record), index);
      } else if (decision.getKind() == DecisionKind.CANCEL_TIMER) {
        listener.deleteTask(TIMER_ID_PREFIX + decision.getName());
      } else if (isReset && decision.getKind() == DecisionKind.CANCEL_TASK) {
        listener.deleteTask(decision.getName());
      }
    }
    if (deriveStatus(StreamStatus.STREAM_OPEN, record) != StreamStatus.STREAM_OPEN) {
      deleteTasks(listener, kind -> kind.getOnClose() == TaskKind.OnClose.DELETE);
    }
  }

  /** Returns whether {@code record} ends a {@code START_CHILD}, and with it the child's link. */
  public static boolean isRefusedStart(StreamRecordOrBuilder record) {
    return record.getKind() == RecordKind.CHILD_FINISHED
        && record.getTaskId().startsWith(SIGNAL_ID_PREFIX);
  }

  /** Returns the ID of the link whose decision precedes the given {@code START_CHILD} task's. */
  public static String getChildLinkId(String startTaskId) {
    return TaskKind.CHILD.getIdPrefix()
        + startTaskId.substring(SIGNAL_ID_PREFIX.length(), startTaskId.lastIndexOf(':') + 1)
        + (parseDecisionIndex(startTaskId) - 1);
  }

  /** Returns whether no reset cancels {@code task}. A parent gets a child's first outcome. */
  public static boolean survivesReset(Task task) {
    return TaskKind.getKind(task).getOnReset() == TaskKind.OnReset.KEEP
        || task.getDecision().getKind() == DecisionKind.NOTIFY_PARENT;
  }

  private static void deleteTasks(Listener listener, Predicate<TaskKind> isDeleted) {
    for (TaskKind kind : TaskKind.ALL) {
      if (isDeleted.test(kind)) {
        listener.deleteTasks(kind);
      }
    }
  }

  /** Returns whether {@link #deriveChanges} puts a task for any of {@code records}. */
  public static boolean createsTasks(List<StreamRecord> records) {
    for (StreamRecord record : records) {
      for (int index = 0; index < record.getDecisionsCount(); index++) {
        if (TaskKind.findKind(record.getDecisions(index).getKind()) != null) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns the status after {@code record}. Only a reset changes that of a closed stream. */
  public static StreamStatus deriveStatus(StreamStatus status, StreamRecordOrBuilder record) {
    if (record.getKind() == RecordKind.RESET) {
      status = StreamStatus.STREAM_OPEN;
    } else if (status != StreamStatus.STREAM_OPEN) {
      return status;
    }
    if (record.getKind() == RecordKind.CANCELLED) {
      return StreamStatus.STREAM_CANCELLED;
    }
    for (int index = 0; index < record.getDecisionsCount(); index++) {
      if (record.getDecisions(index).getKind() == DecisionKind.COMPLETE_WORKFLOW) {
        return StreamStatus.STREAM_COMPLETED;
      }
    }
    return status;
  }

  /** Returns whether a stream accepts a record of this kind and stays closed. */
  public static boolean isAllowedAfterClose(RecordKind kind) {
    TaskKind finished = TaskKind.findByOutcome(kind);
    return kind == RecordKind.TASK_CANCELLED
        || (finished != null && finished.getOnClose() != TaskKind.OnClose.DELETE);
  }

  /** Returns whether a record of this kind starts a segment, with a pin and the whole state. */
  public static boolean replacesState(RecordKind kind) {
    return kind == RecordKind.MIGRATED || kind == RecordKind.RESET;
  }

  /** Returns whether a parked stream accepts a record of this kind, which unparks it. */
  public static boolean isAllowedWhileParked(RecordKind kind) {
    return replacesState(kind) || kind == RecordKind.CANCELLED || kind == RecordKind.TASK_CANCELLED;
  }

  /** Returns whether {@code task} is a finished effect whose outcome its stream could not apply. */
  public static boolean hasKeptResult(Task task) {
    return hasKeptResult(task.getAttempts());
  }

  public static boolean hasKeptResult(TaskAttempts attempts) {
    return !attempts.getHandlerFingerprint().isEmpty();
  }

  /** Returns whether {@code task} is a remote effect that waits for a poll. */
  public static boolean isQueued(Task task) {
    return task.getRemote().getQueueIndex() != 0;
  }

  /** Saturates, because a handler's backoff may be {@link Long#MAX_VALUE}. */
  public static long computeNextAttemptTimeMs(TaskAttempts attempts) {
    long timeMs = attempts.getFailureTimeMs();
    return timeMs + Math.min(attempts.getBackoffMs(), Long.MAX_VALUE - Math.max(0, timeMs));
  }

  /** Returns the type and the start of the data of a kept result. */
  public static String describeKeptResult(Task task) {
    Payload result = task.getAttempts().getResult();
    int byteCount = Math.min(result.getData().size(), MAX_DESCRIBED_RESULT_BYTES);
    return task.getAttempts().hasResult()
        ? result.getType() + " " + result.getData().substring(0, byteCount).toStringUtf8()
        : "no event";
  }

  /** Returns the request ID of the record that finishes {@code task}. */
  public static String createRequestId(Task task) {
    return RESERVED_REQUEST_ID_PREFIX + task.getPosition() + ":" + task.getTaskId();
  }

  /** Returns an effect's idempotency key, or the request ID with which a signal is delivered. */
  public static String createIdempotencyKey(Task task) {
    String identity = createRequestId(task);
    Decision decision = task.getDecision();
    if (!decision.getBusinessKey().isEmpty()) {
      // No request ID of a task starts like this.
      identity = String.join("\n", "business-key", decision.getName(), decision.getBusinessKey());
    } else if (TaskKind.getKind(task).getOnRestore() == TaskKind.OnRestore.REPEAT_OUTSIDE) {
      // After a restore, another effect can be decided at a position whose key a receiver has seen.
      Payload request = decision.getPayload();
      identity =
          String.join(
              "\n",
              identity,
              decision.getName(),
              request.getType(),
              request.getData().toStringUtf8());
    }
    return createIdempotencyKey(task.getStreamId(), identity);
  }

  /** Returns the key of the outgoing signal that the record with {@code requestId} finishes. */
  public static String createIdempotencyKey(String streamId, String requestId) {
    byte[] identity = (streamId + "\n" + requestId).getBytes(UTF_8);
    return Hashes.formatHex(Hashes.computeSha256(identity).substring(0, 16));
  }

  /** Returns the index, within its record, of the decision behind an effect or signal task. */
  public static int parseDecisionIndex(String taskId) {
    return Integer.parseInt(taskId, taskId.lastIndexOf(':') + 1, taskId.length(), 10);
  }

  /** Returns the task of the decision at {@code index} in {@code record}. */
  public static Task createTask(
      String streamId, long position, int index, StreamRecordOrBuilder record) {
    Task task = createTask(streamId, position, index, record.getDecisions(index));
    return record.hasTrace() ? task.toBuilder().setTrace(record.getTrace()).build() : task;
  }

  /** Returns the task of {@code decision}, without its record's trace. */
  public static Task createTask(String streamId, long position, int index, Decision decision) {
    String taskId =
        TaskKind.getKind(decision.getKind()).createTaskId(position, index, decision.getName());
    return Task.newBuilder()
        .setStreamId(streamId)
        .setTaskId(taskId)
        .setPosition(position)
        .setDueTimeMs(decision.getDueTimeMs())
        .setDecision(decision)
        .build();
  }
}
