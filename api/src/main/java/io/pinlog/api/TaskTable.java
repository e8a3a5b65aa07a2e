package io.pinlog.api;

import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.Task;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One stream's tasks in the order of their decisions, which is the firing order of simultaneous
 * timers. Not thread-safe.
 */
public final class TaskTable implements Tasks.Listener {
  private final Map<String, Task> tasksById = new LinkedHashMap<>();

  /**
   * Returns the tasks that {@code records} create and leave pending. A timer that its own record
   * has replaced has the ID and position of its replacement, so it must never be scheduled.
   */
  public static List<Task> listCreatedTasks(String streamId, List<StreamRecord> records) {
    TaskTable table = new TaskTable();
    records.forEach(record -> Tasks.deriveChanges(streamId, record, table));
    return table.listTasks();
  }

  public static boolean isTimer(Task task) {
    return TaskKind.findKind(task.getDecision().getKind()) == TaskKind.TIMER;
  }

  public @Nullable Task findTask(String taskId) {
    return tasksById.get(taskId);
  }

  public List<Task> listTasks() {
    return List.copyOf(tasksById.values());
  }

  @Override
  public void putTask(Task task) {
    deleteTask(task.getTaskId());
    tasksById.put(task.getTaskId(), task);
  }

  @Override
  public void deleteTask(String taskId) {
    tasksById.remove(taskId);
  }

  @Override
  public void deleteTasks(TaskKind kind) {
    tasksById.values().removeIf(task -> TaskKind.getKind(task) == kind);
  }
}
