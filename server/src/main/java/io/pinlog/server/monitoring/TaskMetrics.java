package io.pinlog.server.monitoring;

import io.pinlog.api.v1.DecisionKind;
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

  private static final Map<DecisionKind, String> LABELS_BY_KIND =
      Map.of(
          DecisionKind.START_TIMER,
          "timer",
          DecisionKind.SCHEDULE_EFFECT,
          "effect",
          DecisionKind.SEND_SIGNAL,
          "signal");

  private TaskMetrics() {}

  static void collectSamples(StoreClient store, List<Integer> groupIds, GaugeSamples samples) {
    long nowMs = System.currentTimeMillis();
    Map<DecisionKind, Integer> failingCounts = new EnumMap<>(DecisionKind.class);
    Map<DecisionKind, Long> overdueTimesMs = new EnumMap<>(DecisionKind.class);
    for (int groupId : groupIds) {
      var request = ListDueTasksRequest.newBuilder().setMaxDueTimeMs(nowMs);
      int pageCount = 0;
      do {
        ListDueTasksResponse page = Futures.await(store.listDueTasks(groupId, request.build()));
        for (Task task : page.getTasksList()) {
          DecisionKind kind = task.getDecision().getKind();
          failingCounts.merge(kind, task.hasAttempts() ? 1 : 0, Integer::sum);
          overdueTimesMs.merge(kind, nowMs - task.getDueTimeMs(), Math::max);
        }
        request.setCursor(page.getCursor());
      } while (!request.getCursor().isEmpty() && ++pageCount < MAX_PAGES_PER_PARTITION);
    }
    LABELS_BY_KIND.forEach(
        (kind, label) -> {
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
