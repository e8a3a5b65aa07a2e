package io.pinlog.storage.runs;

/** Runs flushes and merges. No store ever waits for a task that has not started. */
public interface BackgroundExecutor {
  void scheduleTask(long delayNanos, Runnable task);

  /** Delays the calling thread: a writer that outpaces the flushes, or a flush that has time. */
  void delayCaller(long delayNanos);
}
