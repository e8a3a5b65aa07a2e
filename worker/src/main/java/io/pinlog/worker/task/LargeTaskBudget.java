package io.pinlog.worker.task;

/** The heap that the running large tasks of all partitions share. Thread-safe. */
public final class LargeTaskBudget {
  private final long maxBytes;
  private long usedBytes;

  public LargeTaskBudget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Only {@link TaskQueue#PUNCTUAL} gets the second half of the budget. */
  synchronized boolean tryReserve(TaskQueue queue, long byteCount) {
    if (usedBytes + byteCount > (queue == TaskQueue.PUNCTUAL ? maxBytes : maxBytes / 2)) {
      return false;
    }
    usedBytes += byteCount;
    return true;
  }

  synchronized void releaseBytes(long byteCount) {
    usedBytes -= byteCount;
  }
}
