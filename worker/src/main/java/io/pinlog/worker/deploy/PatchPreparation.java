package io.pinlog.worker.deploy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;

/**
 * The work that a patch, or the recall of earlier deploys, needs for each release before its plan,
 * which can take minutes in all. Each poll does a part of it, so no poll times out, and a rollout
 * whose client has left never starts. Thread-safe; blocks.
 */
final class PatchPreparation {
  static final Duration POLL_DURATION = Duration.ofSeconds(1);

  private final Lock lock = new ReentrantLock();
  private final List<Runnable> steps;
  private final LongSupplier nanoClock;
  private int completedCount;

  PatchPreparation(List<Runnable> steps, LongSupplier nanoClock) {
    this.steps = steps;
    this.nanoClock = nanoClock;
  }

  int getStepCount() {
    return steps.size();
  }

  void runRemainingSteps() {
    int count;
    do {
      count = runSteps();
    } while (count < steps.size());
  }

  /**
   * Runs steps for about {@link #POLL_DURATION}, and returns the number of completed ones. The next
   * call repeats a step that has thrown.
   */
  int runSteps() {
    long startNanos = nanoClock.getAsLong();
    lock.lock();
    try {
      while (completedCount < steps.size()
          && nanoClock.getAsLong() - startNanos < POLL_DURATION.toNanos()) {
        steps.get(completedCount).run();
        completedCount++;
      }
      return completedCount;
    } finally {
      lock.unlock();
    }
  }
}
