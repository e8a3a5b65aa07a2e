package io.pinlog.worker.link;

import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/** Logic that exhausts the shared heap fails soon afterwards, which the link must outlast. */
final class Allocations {
  private static final int MAX_ATTEMPT_COUNT = 100;
  private static final long RETRY_DELAY_NANOS = 10_000_000;

  private Allocations() {}

  /** {@code allocation} must have no effect when it fails. */
  static <T> T retryAllocation(Supplier<T> allocation) {
    for (int attemptCount = 1; attemptCount < MAX_ATTEMPT_COUNT; attemptCount++) {
      try {
        return allocation.get();
      } catch (OutOfMemoryError e) {
        LockSupport.parkNanos(RETRY_DELAY_NANOS);
      }
    }
    return allocation.get();
  }
}
