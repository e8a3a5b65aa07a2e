package io.pinlog.engine;

import io.pinlog.api.v1.PendingTask;
import io.pinlog.engine.task.TaskSet;
import io.pinlog.sdk.MigrationContext;
import java.time.Instant;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;

/** The context of one migration. Unlike a {@link StepContext}, it is no {@code Context}. */
final class MigrationStep implements MigrationContext {
  private final StepContext step;
  private final TaskSet tasks;

  MigrationStep(StepContext step, TaskSet tasks) {
    this.step = step;
    this.tasks = tasks;
  }

  @Override
  public String getStreamId() {
    return step.getStreamId();
  }

  @Override
  public String getKey() {
    return step.getKey();
  }

  @Override
  public Instant getTime() {
    return step.getTime();
  }

  @Override
  public SortedMap<String, Instant> getTimers() {
    if (!tasks.listUnorderedPositions().isEmpty()) {
      throw new IllegalStateException(
          "Expected the due time of each timer, found a snapshot that omits them");
    }
    SortedMap<String, Instant> dueTimes = new TreeMap<>();
    for (PendingTask timer : tasks.listDueTimers(Long.MAX_VALUE, Integer.MAX_VALUE)) {
      dueTimes.put(timer.getName(), Instant.ofEpochMilli(timer.getDueTimeMs()));
    }
    return Collections.unmodifiableSortedMap(dueTimes);
  }

  @Override
  public void startTimer(String name, Instant dueTime, Object event) {
    step.startTimer(name, dueTime, event);
  }

  @Override
  public void cancelTimer(String name) {
    step.cancelTimer(name);
  }
}
