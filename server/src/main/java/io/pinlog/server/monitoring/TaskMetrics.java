package io.pinlog.server.monitoring;

import io.pinlog.api.TaskKind;
import io.pinlog.api.v1.ListDueTasksRequest;
import io.pinlog.api.v1.ListDueTasksResponse;
import io.pinlog.api.v1.Task;
import io.pinlog.client.Futures;
import io.pinlog.client.StoreClient;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** The metrics of the timers, effects and signals that are due. */
final class TaskMetrics {
  /** Bounds the cost of a backlog. The oldest tasks come first, and failing ones are among them. */
  private static final int MAX_PAGES_PER_PARTITION = 2;

  private TaskMetrics() {}

  static void collectSamples(StoreClient store, List<Integer> groupIds, GaugeSamples samples) {
    long nowMs = System.currentTimeMillis();
    Map<TaskKind, Integer> failingCounts = new EnumMap<>(TaskKind.class);
    Map<TaskKind, Long> overdueTimesMs = new EnumMap<>(TaskKind.class);
    for (int groupId : groupIds) {
      var request = ListDueTasksRequest.newBuilder().setMaxDueTimeMs(nowMs);
      int pageCount = 0;
      do {
        ListDueTasksResponse page = Futures.await(store.listDueTasks(groupId, request.build()));
        for (Task task : page.getTasksList()) {
          TaskKind kind = TaskKind.getKind(task);
          failingCounts.merge(kind, task.hasAttempts() ? 1 : 0, Integer::sum);
          overdueTimesMs.merge(kind, nowMs - task.getDueTimeMs(), Math::max);
        }
        request.setCursor(page.getCursor());
      } while (!request.getCursor().isEmpty() && ++pageCount < MAX_PAGES_PER_PARTITION);
    }
    TaskKind.ALL.forEach(
        kind -> {
          String label = kind.getLabel();
          samples.addSample(
              "pinlog_tasks_failing", "kind", label, failingCounts.getOrDefault(kind, 0));
          samples.addSample(
              "pinlog_task_overdue_seconds",
              "kind",
              label,
              overdueTimesMs.getOrDefault(kind, 0L) / 1000.0);
        });
  }
}
