package io.pinlog.server.threads;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Tells periodic tasks whether the node is idle: for a few seconds, its map and its replicas' logs
 * have not changed, and every replica has known its leader. A thread wakeup costs about 100 µs of
 * CPU time, so tasks that only react to such changes run less often meanwhile. Thread-safe.
 */
final class ActivityMonitor {
  private static final long IDLE_DELAY_NANOS = Duration.ofSeconds(3).toNanos();

  private final List<Runnable> wakeupListeners = new CopyOnWriteArrayList<>();
  private volatile long activityNanos = System.nanoTime();

  boolean isIdle() {
    return System.nanoTime() - activityNanos > IDLE_DELAY_NANOS;
  }

  /** {@code listener} runs when an idle period ends, and must not block. */
  void addWakeupListener(Runnable listener) {
    wakeupListeners.add(listener);
  }

  void reportActivity() {
    long previousNanos = activityNanos;
    activityNanos = System.nanoTime();
    if (System.nanoTime() - previousNanos > IDLE_DELAY_NANOS) {
      wakeupListeners.forEach(Runnable::run);
    }
  }
}
