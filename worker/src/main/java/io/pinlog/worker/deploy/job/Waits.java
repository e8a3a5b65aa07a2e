package io.pinlog.worker.deploy.job;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.function.Supplier;

/** Blocking waits that report an interrupt as {@code UNAVAILABLE}, as the clients do. */
public final class Waits {
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);

  private Waits() {}

  /** Returns whether {@code latch} opened within {@code timeout}. */
  public static boolean awaitLatch(CountDownLatch latch, Duration timeout) {
    try {
      return latch.await(timeout.toMillis(), MILLISECONDS);
    } catch (InterruptedException e) {
      throw translateInterrupt(e);
    }
  }

  /** Repeats {@code operation} through failovers and overload, until the thread is interrupted. */
  public static <T> T retryOperation(Supplier<T> operation) {
    while (true) {
      try {
        return operation.get();
      } catch (PinlogException e) {
        if (!e.isRetryable() || e.getCode() == ErrorCode.NOT_CUT_OVER) {
          throw e;
        }
      }
      try {
        Thread.sleep(RETRY_DELAY);
      } catch (InterruptedException e) {
        throw translateInterrupt(e);
      }
    }
  }

  static void retryAction(Runnable action) {
    retryOperation(
        () -> {
          action.run();
          return true;
        });
  }

  static PinlogException translateInterrupt(InterruptedException cause) {
    Thread.currentThread().interrupt();
    return new PinlogException(ErrorCode.UNAVAILABLE, "The operation was interrupted", cause);
  }
}
