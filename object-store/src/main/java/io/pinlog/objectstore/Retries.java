package io.pinlog.objectstore;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/** The one retry loop of all requests to an object store. Thread-safe; blocks. */
public final class Retries {
  /** Also if each attempt lasts until its timeout. */
  private static final int MIN_ATTEMPT_COUNT = 3;

  private static final Duration MIN_DURATION = Duration.ofSeconds(5);
  private static final long FIRST_DELAY_MS = 50;
  private static final long MAX_DELAY_MS = 1000;

  /** Sends one request, and reads and parses its whole response. */
  public interface Attempt<T> {
    T runAttempt() throws IOException;
  }

  /** A directory throws none: after a failed fsync, another could succeed without writing. */
  static final class TransientException extends IOException {
    private static final long serialVersionUID = 1;

    TransientException(String message) {
      super(message);
    }

    TransientException(String message, Throwable cause) {
      super(message, cause);
    }
  }

  private Retries() {}

  /** Repeats {@code attempt} after a transient failure. An enclosing loop repeats no failure. */
  public static <T> T retryRequest(Attempt<T> attempt) throws IOException {
    Stopwatch elapsed = Stopwatch.createStarted();
    long delayMs = FIRST_DELAY_MS;
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return attempt.runAttempt();
      } catch (TransientException e) {
        if (attemptCount >= MIN_ATTEMPT_COUNT && elapsed.elapsed().compareTo(MIN_DURATION) >= 0) {
          throw new IOException("%s (%d attempts)".formatted(e.getMessage(), attemptCount), e);
        }
      }
      try {
        Thread.sleep(ThreadLocalRandom.current().nextLong(delayMs / 2, delayMs));
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("Interrupted before a retry");
      }
      delayMs = Math.min(2 * delayMs, MAX_DELAY_MS);
    }
  }
}
