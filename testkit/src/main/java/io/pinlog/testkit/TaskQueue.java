package io.pinlog.testkit;

import io.pinlog.api.TaskTable;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.Task;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Tasks by due time, and then in the order of scheduling. A task that a later record deletes or
 * replaces stays queued; the caller skips it with {@code isTaskPending}.
 */
final class TaskQueue {
  record Attempt(Task task, int number, long dueTimeMs, long sequence) {}

  private final PriorityQueue<Attempt> attempts =
      new PriorityQueue<>(
          Comparator.comparingLong(Attempt::dueTimeMs).thenComparingLong(Attempt::sequence));
  private long nextSequence;

  void addTasks(String streamId, StreamRecord record) {
    TaskTable.listCreatedTasks(streamId, List.of(record))
        .forEach(task -> scheduleAttempt(task, 1, task.getDueTimeMs()));
  }

  void scheduleAttempt(Task task, int number, long dueTimeMs) {
    attempts.add(new Attempt(task, number, dueTimeMs, nextSequence++));
  }

  @Nullable Attempt pollDue(long maxDueTimeMs) {
    Attempt next = attempts.peek();
    return next != null && next.dueTimeMs() <= maxDueTimeMs ? attempts.poll() : null;
  }
}
