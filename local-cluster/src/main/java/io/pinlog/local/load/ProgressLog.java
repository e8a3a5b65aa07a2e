package io.pinlog.local.load;

import java.time.Duration;
import org.slf4j.Logger;

/** Logs a growing count, at most every 10 s. Thread-safe. */
public final class ProgressLog {
  private static final Duration INTERVAL = Duration.ofSeconds(10);

  private final Logger logger;
  private final String format;
  private long count;
  private long lastLogNanos = System.nanoTime();

  /** {@code format} has one placeholder, for the count. */
  public ProgressLog(Logger logger, String format) {
    this.logger = logger;
    this.format = format;
  }

  public synchronized void addCount(long increment) {
    count += increment;
    long nowNanos = System.nanoTime();
    if (nowNanos - lastLogNanos >= INTERVAL.toNanos()) {
      lastLogNanos = nowNanos;
      logger.info(format, count);
    }
  }
}
