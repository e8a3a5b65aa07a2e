package io.pinlog.engine;

import io.pinlog.api.Tasks;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.PendingTask;
import io.pinlog.api.v1.StreamRecord;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The order in which one stream's timers fire: by due time, position and decision index. */
final class TimerOrder {
  private static final Comparator<PendingTask> ORDER =
      Comparator.comparingLong(PendingTask::getDueTimeMs)
          .thenComparingLong(PendingTask::getPosition)
          .thenComparingInt(PendingTask::getDecisionIndex);

  private TimerOrder() {}

  static boolean hasEarlierTimer(Map<String, PendingTask> tasks, String taskId) {
    PendingTask timer = tasks.get(taskId);
    return streamTimers(tasks).anyMatch(other -> ORDER.compare(other, timer) < 0);
  }

  static List<PendingTask> listDueTimers(
      Map<String, PendingTask> tasks, long maxDueTimeMs, int maxCount) {
    return streamTimers(tasks)
        .filter(timer -> timer.getDueTimeMs() <= maxDueTimeMs)
        .sorted(ORDER)
        .limit(maxCount)
        .toList();
  }

  /** Returns the positions of the timers whose snapshot has omitted their due times. */
  static List<Long> listUnorderedPositions(Map<String, PendingTask> tasks) {
    return streamTimers(tasks)
        .filter(timer -> !timer.hasDueTimeMs())
        .map(PendingTask::getPosition)
        .distinct()
        .toList();
  }

  /** Completes the timers in {@code tasks} that {@code record} has started. */
  static void restoreOrder(Map<String, PendingTask> tasks, StreamRecord record) {
    for (int index = 0; index < record.getDecisionsCount(); index++) {
      Decision decision = record.getDecisions(index);
      PendingTask timer = tasks.get(Tasks.TIMER_ID_PREFIX + decision.getName());
      if (decision.getKind() == DecisionKind.START_TIMER
          && timer != null
          && timer.getPosition() == record.getPosition()) {
        tasks.put(
            timer.getTaskId(),
            timer.toBuilder()
                .setDueTimeMs(decision.getDueTimeMs())
                .setDecisionIndex(index)
                .build());
      }
    }
  }

  private static Stream<PendingTask> streamTimers(Map<String, PendingTask> tasks) {
    return tasks.values().stream().filter(task -> task.getKind() == DecisionKind.START_TIMER);
  }
}
