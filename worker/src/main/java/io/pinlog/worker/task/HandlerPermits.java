package io.pinlog.worker.task;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.Semaphore;

/** A semaphore that serves its waiters round-robin by {@link TaskQueue}. Thread-safe. */
final class HandlerPermits {
  // Has no empty value, and is empty while a permit is available.
  private final SequencedMap<TaskQueue, SequencedSet<Semaphore>> waiters = new LinkedHashMap<>();
  private int availableCount;

  HandlerPermits(int permitCount) {
    availableCount = permitCount;
  }

  /** Returns whether the caller had to wait. */
  boolean acquirePermit(TaskQueue queue) throws InterruptedException {
    Semaphore grant = new Semaphore(0);
    synchronized (this) {
      if (availableCount > 0) {
        availableCount--;
        return false;
      }
      waiters.computeIfAbsent(queue, _ -> new LinkedHashSet<>()).add(grant);
    }
    try {
      grant.acquire();
      return true;
    } catch (InterruptedException e) {
      cancelWait(queue, grant);
      throw e;
    }
  }

  private synchronized void cancelWait(TaskQueue queue, Semaphore grant) {
    SequencedSet<Semaphore> grants = waiters.get(queue);
    if (grants == null || !grants.remove(grant)) {
      releasePermit();
    } else if (grants.isEmpty()) {
      waiters.remove(queue);
    }
  }

  synchronized void releasePermit() {
    var next = waiters.pollFirstEntry();
    if (next == null) {
      availableCount++;
      return;
    }
    next.getValue().removeFirst().release();
    if (!next.getValue().isEmpty()) {
      waiters.putLast(next.getKey(), next.getValue());
    }
  }
}
