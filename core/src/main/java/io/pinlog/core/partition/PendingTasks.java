package io.pinlog.core.partition;

import com.google.protobuf.ByteString;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Hashes;
import io.pinlog.api.StreamIds;
import io.pinlog.api.TaskKind;
import io.pinlog.api.Tasks;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ListDueTasksRequest;
import io.pinlog.api.v1.ListDueTasksResponse;
import io.pinlog.api.v1.RecordAttemptsRequest;
import io.pinlog.api.v1.Task;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.HistoryView;
import io.pinlog.core.history.Keys;
import io.pinlog.core.history.StoredMessages;
import io.pinlog.core.history.StreamKey;
import io.pinlog.core.history.Table;
import io.pinlog.core.replica.CorruptDataException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * One stream's pending tasks. While the stream is not parked, a task is either in the due index or
 * in one of the {@link EffectQueues}. So parked and queued tasks cost a scan nothing. Tasks are
 * never added to a parked stream.
 */
final class PendingTasks implements Tasks.Listener {
  private static final long LOOKAHEAD_MS = 10_000;
  private static final int MAX_SKIPPED_COUNT = 20_000;

  /** Each task repeats its stream's key, so this bounds what one command on the stream writes. */
  private static final int MAX_STREAM_KEY_BYTES = 64 << 20;

  private static final int TASK_OVERHEAD_BYTES = 32;

  private final HistoryTransaction transaction;
  private final StreamKey stream;
  private long taskCount;
  private long putCount;
  private boolean limited;

  PendingTasks(HistoryTransaction transaction, StreamKey stream, long taskCount) {
    this.transaction = transaction;
    this.stream = stream;
    this.taskCount = taskCount;
  }

  static ListDueTasksResponse listDueTasks(HistoryView view, ListDueTasksRequest request) {
    ListDueTasksResponse.Builder response = ListDueTasksResponse.newBuilder();
    PageLimit limit = new PageLimit(request.getMaxTaskCount());
    ByteString startKey =
        request.getCursor().isEmpty() && request.hasMinDueTimeMs()
            ? Keys.encodeLong(request.getMinDueTimeMs())
            : request.getCursor();
    Set<String> skippedTypes = Set.copyOf(request.getSkippedTimerTypesList());
    AtomicInteger skippedCount = new AtomicInteger();
    // The first task that is not due ends the scan, even if it is of a skipped type.
    ByteString maxDueKey = Keys.encodeLong(request.getMaxDueTimeMs());
    view.scanRange(
        Table.DUE_TASKS,
        startKey,
        Keys.getPrefixEnd(
            Keys.encodeLong(
                Math.min(request.getMaxDueTimeMs(), Long.MAX_VALUE - LOOKAHEAD_MS) + LOOKAHEAD_MS)),
        (dueKey, empty) -> {
          if (!skippedTypes.isEmpty()
              && ByteString.unsignedLexicographicalComparator()
                      .compare(dueKey.substring(0, Long.BYTES), maxDueKey)
                  <= 0
              && isTimerOfTypes(dueKey, skippedTypes)) {
            if (skippedCount.incrementAndGet() <= MAX_SKIPPED_COUNT) {
              return true;
            }
            response.setCursor(dueKey);
            return false;
          }
          Task task = view.getMessage(Table.TASKS, dueKey.substring(Long.BYTES), Task.parser());
          if (task == null) {
            throw new CorruptDataException(
                "Expected a task for the due index key "
                    + Hashes.formatHex(dueKey)
                    + ", found none");
          }
          if (task.getDueTimeMs() > request.getMaxDueTimeMs()) {
            response.setNextDueTimeMs(task.getDueTimeMs());
            return false;
          }
          if (!limit.tryAdd(task)) {
            response.setCursor(dueKey);
            return false;
          }
          response.addTasks(task);
          return true;
        });
    return response.build();
  }

  /** Reads only the key, which costs far less than a lookup of the task. */
  private static boolean isTimerOfTypes(ByteString dueKey, Set<String> streamTypes) {
    // The stream ID, a zero byte and the task ID follow the due time and the slot.
    String ids = dueKey.substring(Long.BYTES + Short.BYTES).toStringUtf8();
    return streamTypes.contains(StreamIds.getType(ids))
        && ids.startsWith(Tasks.TIMER_ID_PREFIX, ids.indexOf('\0') + 1);
  }

  static void recordAttempts(
      HistoryTransaction transaction, StreamKey stream, RecordAttemptsRequest request) {
    ByteString key = createTaskKey(stream, request.getTaskId());
    Task task = transaction.getMessage(Table.TASKS, key, Task.parser());
    if (task != null
        && task.getAttempts().getFailedCount() < request.getAttempts().getFailedCount()) {
      Task.Builder next = task.toBuilder().setAttempts(request.getAttempts());
      if (!task.hasRemote()) {
        transaction.putValue(Table.TASKS, key, next.build().toByteString());
        return;
      }
      // These attempts supersede whatever a remote handler has begun.
      next.getRemoteBuilder().clearQueueIndex().clearLease().clearFinalFailure();
      if (!Tasks.hasKeptResult(request.getAttempts())) {
        next.getRemoteBuilder().clearReceipt();
      }
      next.setDueTimeMs(task.getDecision().getDueTimeMs());
      replaceRemoteEffect(transaction, stream, task, next);
    }
  }

  /** Stores {@code next} with a new revision. The effect of a parked stream is never queued. */
  static Task replaceRemoteEffect(
      HistoryTransaction transaction, StreamKey stream, Task task, Task.Builder next) {
    PendingTasks tasks = new PendingTasks(transaction, stream, 1);
    if (transaction.getStream(stream).getHead().hasParking()) {
      next.getRemoteBuilder().clearQueueIndex();
      return tasks.storeRevision(task, next);
    }
    tasks.unscheduleTask(task);
    Task stored = tasks.storeRevision(task, next);
    tasks.scheduleTask(stored);
    return stored;
  }

  private Task storeRevision(Task task, Task.Builder next) {
    next.getRemoteBuilder().setRevision(task.getRemote().getRevision() + 1);
    Task stored = next.build();
    transaction.putValue(Table.TASKS, createTaskKey(task.getTaskId()), stored.toByteString());
    return stored;
  }

  /** Limits the stream's pending tasks, and those that this command creates or replaces. */
  void enableLimit() {
    limited = true;
  }

  long getTaskCount() {
    return taskCount;
  }

  boolean containsTask(String taskId) {
    return transaction.getValue(Table.TASKS, createTaskKey(taskId)) != null;
  }

  @Override
  public void putTask(Task task) {
    long previousCount = taskCount;
    deleteTask(task.getTaskId());
    putCount++;
    if (limited) {
      // A stream that exceeded the limit at an earlier feature level can still replace a timer.
      checkTaskCount(taskCount < previousCount ? putCount : Math.max(putCount, taskCount + 1));
    }
    transaction.putValue(Table.TASKS, createTaskKey(task.getTaskId()), task.toByteString());
    scheduleTask(task);
    taskCount++;
  }

  @Override
  public void deleteTask(String taskId) {
    Task task =
        taskCount == 0
            ? null
            : transaction.getMessage(Table.TASKS, createTaskKey(taskId), Task.parser());
    if (task != null) {
      removeTask(task);
    }
  }

  @Override
  public void deleteTasks(TaskKind kind) {
    visitTasks(kind.getIdPrefix(), this::removeTask);
  }

  void deleteAllTasks() {
    visitTasks("", this::removeTask);
  }

  /** Adds every task to the due index, or removes every task from it and from its queue. */
  void setScheduled(boolean scheduled, int featureLevel) {
    visitTasks("", scheduled ? this::scheduleTask : task -> suspendTask(task, featureLevel));
  }

  /** The worker queues the effect again after the parking, so that its reader learns of it. */
  private void suspendTask(Task task, int featureLevel) {
    unscheduleTask(task);
    if (Tasks.isQueued(task)) {
      Task.Builder next = task.toBuilder();
      next.getRemoteBuilder().clearQueueIndex();
      if (featureLevel >= FeatureLevels.FIFTH_LEVEL) {
        next.getRemoteBuilder().setFormerQueueIndex(task.getRemote().getQueueIndex());
      }
      storeRevision(task, next);
    }
  }

  /** Moves each link of a stream that is not parked to {@code dueTimeMs}. */
  void setLinkDueTime(long dueTimeMs) {
    List<Task> links = new ArrayList<>();
    for (TaskKind kind : TaskKind.ALL) {
      if (kind.getOnClose() == TaskKind.OnClose.START) {
        visitTasks(kind.getIdPrefix(), links::add);
      }
    }
    for (Task link : links) {
      if (link.getDueTimeMs() != dueTimeMs) {
        Task moved = link.toBuilder().setDueTimeMs(dueTimeMs).build();
        unscheduleTask(link);
        transaction.putValue(Table.TASKS, createTaskKey(link.getTaskId()), moved.toByteString());
        scheduleTask(moved);
      }
    }
  }

  private void checkTaskCount(long count) {
    int maxCount = MAX_STREAM_KEY_BYTES / (stream.toBytes().size() + TASK_OVERHEAD_BYTES);
    if (count > maxCount) {
      throw Refusals.createRefusal(
          ErrorCode.LIMIT_EXCEEDED,
          "Stream %s: expected at most %d timers, effects and outgoing signals for an ID of this length, found more",
          stream,
          maxCount);
    }
  }

  private void removeTask(Task task) {
    transaction.deleteValue(Table.TASKS, createTaskKey(task.getTaskId()));
    unscheduleTask(task);
    taskCount--;
  }

  private void scheduleTask(Task task) {
    transaction.putValue(getIndexTable(task), createIndexKey(task), ByteString.EMPTY);
  }

  private void unscheduleTask(Task task) {
    transaction.deleteValue(getIndexTable(task), createIndexKey(task));
  }

  private void visitTasks(String taskIdPrefix, Consumer<Task> visitor) {
    if (taskCount > 0) {
      transaction.scanPrefix(
          Table.TASKS,
          createTaskKey(taskIdPrefix),
          (key, value) -> {
            visitor.accept(StoredMessages.parseMessage(Task.parser(), value));
            return true;
          });
    }
  }

  private ByteString createTaskKey(String taskId) {
    return createTaskKey(stream, taskId);
  }

  static ByteString createTaskKey(StreamKey stream, String taskId) {
    return stream.toBytes().concat(ByteString.copyFromUtf8(taskId));
  }

  private static Table getIndexTable(Task task) {
    return Tasks.isQueued(task) ? Table.EFFECT_QUEUES : Table.DUE_TASKS;
  }

  private ByteString createIndexKey(Task task) {
    return Tasks.isQueued(task)
        ? EffectQueues.createKey(stream, task)
        : Keys.encodeLong(task.getDueTimeMs()).concat(createTaskKey(task.getTaskId()));
  }
}
