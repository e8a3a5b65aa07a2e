package io.pinlog.testkit;

import io.pinlog.api.TaskTable;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.Task;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Tasks by due time, and then in the order of scheduling. A task that a later record deletes or
 * replaces stays queued; the caller skips it with {@code isTaskPending}.
 */
final class TaskQueue {
  record Entry(Task task, long dueTimeMs, long sequence) {}

  private final PriorityQueue<Entry> entries =
      new PriorityQueue<>(
          Comparator.comparingLong(Entry::dueTimeMs).thenComparingLong(Entry::sequence));
  private long nextSequence;

  void addTasks(String streamId, StreamRecord record) {
    TaskTable.listCreatedTasks(streamId, List.of(record))
        .forEach(task -> scheduleTask(task, task.getDueTimeMs()));
  }

  void scheduleTask(Task task, long dueTimeMs) {
    entries.add(new Entry(task, dueTimeMs, nextSequence++));
  }

  void removeTask(Task task) {
    entries.removeIf(entry -> entry.task().equals(task));
  }

  /** Makes the matching tasks due at {@code timeMs}, if they are due later. */
  void advanceTasks(Predicate<Task> filter, long timeMs) {
    List<Entry> delayed =
        entries.stream()
            .filter(entry -> entry.dueTimeMs() > timeMs && filter.test(entry.task()))
            .sorted(Comparator.comparingLong(Entry::sequence))
            .toList();
    entries.removeAll(Set.copyOf(delayed));
    delayed.forEach(entry -> scheduleTask(entry.task(), timeMs));
  }

  @Nullable Entry pollDue(long maxDueTimeMs) {
    Entry next = entries.peek();
    return next != null && next.dueTimeMs() <= maxDueTimeMs ? entries.poll() : null;
  }
}
