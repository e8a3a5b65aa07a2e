package io.pinlog.worker.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.Task;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import org.junit.jupiter.api.Test;

class TaskQuotasTest {
  private final TaskQuotas quotas = new TaskQuotas(new LargeTaskBudget(5 << 20));

  /** Every attempt fails and has no backoff, and each scan lists the tasks in the same order. */
  @Test
  void everyRetryRunsAlthoughEarlierTasksFailForever() {
    int taskCount = 1000;
    long[] backoffEndNanos = new long[taskCount];
    Queue<TaskQuotas.Admission> running = new ArrayDeque<>();
    Set<Task> runningTasks = new HashSet<>();
    int[] attemptCounts = new int[taskCount];
    long nowNanos = 0;
    for (int scanIndex = 0; scanIndex < 50; scanIndex++) {
      for (int index = 0; index < taskCount; index++) {
        Task task = createEffect(index, 0);
        var admission =
            runningTasks.contains(task)
                ? null
                : quotas.admitTask(task, TaskQueue.LATE_RETRY, backoffEndNanos[index], ++nowNanos);
        if (admission != null) {
          running.add(admission);
          runningTasks.add(task);
          attemptCounts[index]++;
        }
      }
      quotas.finishFullScan(++nowNanos);
      for (int count = 0; count < 128 && !running.isEmpty(); count++) {
        TaskQuotas.Admission failed = running.remove();
        quotas.releaseTask(failed);
        runningTasks.remove(failed.task());
        backoffEndNanos[(int) failed.task().getPosition()] = ++nowNanos;
      }
    }

    for (int attemptCount : attemptCounts) {
      assertThat(attemptCount).isGreaterThanOrEqualTo(3);
    }
  }

  @Test
  void largeTasksBeyondTheFirstNeedTheBudget() {
    assertThat(admitFirstAttempt(createEffect(0, 6 << 20))).isTrue();
    var second = quotas.admitTask(createEffect(1, 4 << 20), TaskQueue.PUNCTUAL, null, 0);
    assertThat(second).isNotNull();
    assertThat(admitFirstAttempt(createEffect(2, 4 << 20))).isFalse();
    assertThat(admitFirstAttempt(createEffect(3, 0))).isTrue();

    assertThat(quotas.releaseTask(second)).as("a scan is needed").isTrue();

    assertThat(admitFirstAttempt(createEffect(2, 4 << 20))).isTrue();
  }

  private boolean admitFirstAttempt(Task task) {
    return quotas.admitTask(task, TaskQueue.PUNCTUAL, null, 0) != null;
  }

  private static Task createEffect(int index, int byteCount) {
    return Task.newBuilder()
        .setStreamId("account/" + index)
        .setPosition(index)
        .setTaskId("x".repeat(byteCount))
        .setDecision(Decision.newBuilder().setKind(DecisionKind.SCHEDULE_EFFECT).setName("upload"))
        .build();
  }
}
