package io.pinlog.storage.runs;

/** Runs flushes and merges. No store ever waits for a task that has not started. */
public interface BackgroundExecutor {
  void scheduleTask(long delayNanos, Runnable task);

  /** Delays the calling thread, which writes faster than the background tasks. */
  void delayCaller(long delayNanos);
}
