package io.pinlog.local.cluster;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Blocking waits. */
public final class Polling {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(25);

  private Polling() {}

  /** Returns whether {@code condition} became true within {@code timeout}. */
  public static boolean waitUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      sleepFor(POLL_INTERVAL);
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
