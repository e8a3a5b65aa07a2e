package io.pinlog.engine.task;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.PendingTask;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;

class TaskSetTest {
  private static final int FIRED_COUNT = 500;

  @Test
  void allocationPerFiredTimerGrowsLogarithmically() {
    long smallBytes = measureFiringBytes(FIRED_COUNT);

    assertThat(measureFiringBytes(100 * FIRED_COUNT)).isLessThan(5 * smallBytes);
  }

  @Test
  void signalWaitsOnlyForEarlierSignalsToItsReceiver() {
    TaskSet tasks =
        TaskSet.EMPTY
            .putTask(createSignal(10, "a/1"))
            .putTask(createSignal(9, "a/1"))
            .putTask(createSignal(11, "a/2"));

    assertThat(tasks.hasEarlierSignal("signal:0:9")).isFalse();
    assertThat(tasks.hasEarlierSignal("signal:0:11")).isFalse();
    assertThat(tasks.removeTask("signal:0:9").hasEarlierSignal("signal:0:10")).isFalse();
    assertThat(tasks.hasEarlierSignal("signal:0:10")).isTrue();
  }

  private static PendingTask createSignal(int index, String receiverId) {
    return PendingTask.newBuilder()
        .setTaskId("signal:0:" + index)
        .setKind(DecisionKind.SEND_SIGNAL)
        .setName(receiverId)
        .build();
  }

  private static long measureFiringBytes(int timerCount) {
    TaskSet tasks = TaskSet.EMPTY;
    for (int index = 0; index < timerCount; index++) {
      tasks =
          tasks.putTask(
              PendingTask.newBuilder()
                  .setTaskId("timer:" + index)
                  .setKind(DecisionKind.START_TIMER)
                  .setDueTimeMs(index)
                  .build());
    }
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    for (int index = 0; index < FIRED_COUNT; index++) {
      String taskId = tasks.listDueTimers(Long.MAX_VALUE, 1).get(0).getTaskId();
      assertThat(taskId).isEqualTo("timer:" + index);
      assertThat(tasks.listUnorderedPositions()).isEmpty();
      assertThat(tasks.hasEarlierTimer(taskId)).isFalse();
      tasks = tasks.removeTask(taskId);
    }
    return threads.getCurrentThreadAllocatedBytes() - startBytes;
  }
}
