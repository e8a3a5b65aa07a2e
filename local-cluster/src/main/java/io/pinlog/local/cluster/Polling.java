package io.pinlog.local.cluster;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Blocking waits. */
public final class Polling {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(25);

  private Polling() {}

  /** Returns whether {@code condition} became true within {@code timeout}. */
  public static boolean waitUntil(BooleanSupplier condition, Duration timeout) {
    return waitUntil(condition, timeout, POLL_INTERVAL);
  }

  public static boolean waitUntil(BooleanSupplier condition, Duration timeout, Duration interval) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      sleepFor(interval);
    }
    return true;
  }

  public static void sleepFor(Duration duration) {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("Interrupted while sleeping for " + duration, e);
    }
  }
}
