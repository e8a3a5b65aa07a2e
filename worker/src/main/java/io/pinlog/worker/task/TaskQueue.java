package io.pinlog.worker.task;

/**
 * The classes of due tasks. Each has its own quota and an equal share of a handler's permits, so a
 * backlog in one does not delay another.
 */
enum TaskQueue {
  /** First attempts of tasks that have just become due. */
  PUNCTUAL(2 << 20),
  /** First attempts of tasks that have waited in the store. */
  OVERDUE(2 << 20),
  /** Tasks of a stream that already has many running, and signals that continue their route. */
  BULK(2 << 20),
  /** Tasks that have failed once or twice. */
  EARLY_RETRY(1 << 20),
  LATE_RETRY(1 << 20);

  final long quotaBytes;

  TaskQueue(long quotaBytes) {
    this.quotaBytes = quotaBytes;
  }

  static TaskQueue getRetryQueue(int failureCount) {
    return failureCount <= 2 ? EARLY_RETRY : LATE_RETRY;
  }
}
