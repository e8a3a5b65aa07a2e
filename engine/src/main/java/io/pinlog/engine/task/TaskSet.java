package io.pinlog.engine.task;

import static java.util.Objects.requireNonNull;

import io.pinlog.api.TaskKind;
import io.pinlog.api.Tasks;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.PendingTask;
import io.pinlog.api.v1.StreamRecord;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;

/**
 * One stream's pending tasks. Immutable: a change takes O(log n), and shares the rest of the trees.
 */
public final class TaskSet {
  /** The firing order. Timers whose snapshot has omitted their due times come first. */
  private static final Comparator<PendingTask> TIMER_ORDER =
      Comparator.comparing(PendingTask::hasDueTimeMs)
          .thenComparingLong(PendingTask::getDueTimeMs)
          .thenComparingLong(PendingTask::getPosition)
          .thenComparingInt(PendingTask::getDecisionIndex)
          .thenComparing(PendingTask::getTaskId);

  /** By receiver, then by decision. One record's IDs differ only in a trailing decimal index. */
  private static final Comparator<PendingTask> SIGNAL_ORDER =
      Comparator.comparing(PendingTask::getName)
          .thenComparingLong(PendingTask::getPosition)
          .thenComparingInt(task -> task.getTaskId().length())
          .thenComparing(PendingTask::getTaskId);

  public static final TaskSet EMPTY =
      new TaskSet(TreePMap.empty(), TreePSet.empty(TIMER_ORDER), TreePSet.empty(SIGNAL_ORDER), 0);

  private final TreePMap<String, PendingTask> tasksById;
  private final TreePSet<PendingTask> timers;
  private final TreePSet<PendingTask> signals;
  private final long cancellationPosition;

  private TaskSet(
      TreePMap<String, PendingTask> tasksById,
      TreePSet<PendingTask> timers,
      TreePSet<PendingTask> signals,
      long cancellationPosition) {
    this.cancellationPosition = cancellationPosition;
    this.tasksById = tasksById;
    this.timers = timers;
    this.signals = signals;
  }

  public @Nullable PendingTask findTask(String taskId) {
    return tasksById.get(taskId);
  }

  /** Returns the position of the request that has ended the earlier effects' retries, or 0. */
  public long getCancellationPosition() {
    return cancellationPosition;
  }

  public TaskSet withCancellationPosition(long position) {
    return position == cancellationPosition
        ? this
        : new TaskSet(tasksById, timers, signals, position);
  }

  public boolean hasTasks(TaskKind kind) {
    String taskId = tasksById.ceilingKey(kind.getIdPrefix());
    return taskId != null && taskId.startsWith(kind.getIdPrefix());
  }

  public int getTaskCount() {
    return tasksById.size();
  }

  /** Returns the tasks in the order of their IDs. */
  public Collection<PendingTask> listTasks() {
    return tasksById.values();
  }

  /** Adds {@code task}, or replaces the one with its ID. */
  public TaskSet putTask(PendingTask task) {
    TaskSet others = removeTask(task.getTaskId());
    return new TaskSet(
        others.tasksById.plus(task.getTaskId(), task),
        hasOrder(task, TaskKind.Order.DUE_TIME) ? others.timers.plus(task) : others.timers,
        hasOrder(task, TaskKind.Order.PER_RECEIVER) ? others.signals.plus(task) : others.signals,
        cancellationPosition);
  }

  public TaskSet removeTask(String taskId) {
    PendingTask task = findTask(taskId);
    if (task == null) {
      return this;
    }
    return tasksById.size() == 1 && cancellationPosition == 0
        ? EMPTY
        : new TaskSet(
            tasksById.minus(taskId),
            hasOrder(task, TaskKind.Order.DUE_TIME) ? timers.minus(task) : timers,
            hasOrder(task, TaskKind.Order.PER_RECEIVER) ? signals.minus(task) : signals,
            cancellationPosition);
  }

  public TaskSet removeTasks(TaskKind kind) {
    TaskSet remaining = this;
    for (String taskId : tasksById.tailMap(kind.getIdPrefix()).keySet()) {
      if (!taskId.startsWith(kind.getIdPrefix())) {
        break;
      }
      remaining = remaining.removeTask(taskId);
    }
    return remaining;
  }

  private static boolean hasOrder(PendingTask task, TaskKind.Order order) {
    return TaskKind.getKind(task.getKind()).getOrder() == order;
  }

  public boolean hasEarlierSignal(String taskId) {
    PendingTask signal = findTask(taskId);
    if (signal == null || !hasOrder(signal, TaskKind.Order.PER_RECEIVER)) {
      return false;
    }
    PendingTask previous = signals.lower(signal);
    return previous != null && previous.getName().equals(signal.getName());
  }

  /** Returns the terminations that wait behind the pending signal {@code taskId}. */
  public List<PendingTask> listLaterTerminations(String taskId) {
    return streamLaterDeliveries(taskId)
        .filter(later -> later.getKind() == DecisionKind.TERMINATE_CHILD)
        .toList();
  }

  /** Returns the signals that wait behind the start {@code taskId}, up to the next start. */
  public List<PendingTask> listSignalsAfterStart(String taskId) {
    return streamLaterDeliveries(taskId)
        .takeWhile(later -> later.getKind() != DecisionKind.START_CHILD)
        .filter(later -> later.getKind() == DecisionKind.SEND_SIGNAL)
        .toList();
  }

  private Stream<PendingTask> streamLaterDeliveries(String taskId) {
    PendingTask signal = requireNonNull(findTask(taskId));
    return signals.tailSet(signal, /* inclusive= */ false).stream()
        .takeWhile(later -> later.getName().equals(signal.getName()));
  }

  public boolean hasEarlierTimer(String taskId) {
    return !timers.isEmpty() && !timers.first().getTaskId().equals(taskId);
  }

  public List<PendingTask> listDueTimers(long maxDueTimeMs, int maxCount) {
    return timers.stream()
        .takeWhile(timer -> timer.getDueTimeMs() <= maxDueTimeMs)
        .limit(maxCount)
        .toList();
  }

  /** Returns the positions of the timers whose snapshot has omitted their due times. */
  public List<Long> listUnorderedPositions() {
    return timers.stream()
        .takeWhile(timer -> !timer.hasDueTimeMs())
        .map(PendingTask::getPosition)
        .distinct()
        .toList();
  }

  /** Completes the timers that {@code record} has started. */
  public TaskSet restoreTimerOrder(StreamRecord record) {
    TaskSet restored = this;
    for (int index = 0; index < record.getDecisionsCount(); index++) {
      Decision decision = record.getDecisions(index);
      PendingTask timer = findTask(Tasks.TIMER_ID_PREFIX + decision.getName());
      if (decision.getKind() == DecisionKind.START_TIMER
          && timer != null
          && timer.getPosition() == record.getPosition()) {
        restored =
            restored.putTask(
                timer.toBuilder()
                    .setDueTimeMs(decision.getDueTimeMs())
                    .setDecisionIndex(index)
                    .build());
      }
    }
    return restored;
  }
}
