package io.pinlog.storage;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes a write wait for a full disk to have space again, so that the node need not stop. */
public final class DiskSpace {
  private static final Logger LOG = LoggerFactory.getLogger(DiskSpace.class);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(250);
  private static final long EXHAUSTED_BYTES = 64 << 10;

  /** A file operation that is safe to repeat after it has failed. An fsync is not. */
  public interface Operation<T> {
    T run() throws IOException;
  }

  private DiskSpace() {}

  /**
   * Repeats {@code operation} while it fails for lack of space in {@code directory}. An interrupt
   * or the JVM's shutdown ends the wait with that failure.
   */
  public static <T> T retryWhileFull(Path directory, Operation<T> operation) throws IOException {
    for (boolean firstAttempt = true; ; firstAttempt = false) {
      try {
        return operation.run();
      } catch (IOException e) {
        if (!isOutOfSpace(directory, e)
            || Thread.currentThread().isInterrupted()
            || isShuttingDown()) {
          throw e;
        }
        if (firstAttempt) {
          LOG.warn("Waiting for disk space in {}: {}", directory, e.getMessage());
        }
        Uninterruptibles.sleepUninterruptibly(RETRY_INTERVAL);
      }
    }
  }

  /** Returns whether {@code error} has the untranslated message of ENOSPC. */
  public static boolean hasNoSpaceMessage(Exception error) {
    return String.valueOf(error.getMessage()).contains("No space left on device");
  }

  /** The JDK exposes no errno and translates its messages, so the free space is checked too. */
  private static boolean isOutOfSpace(Path directory, IOException error) {
    File file = directory.toFile();
    return hasNoSpaceMessage(error)
        || (file.getTotalSpace() > 0 && file.getUsableSpace() < EXHAUSTED_BYTES);
  }

  private static boolean isShuttingDown() {
    try {
      Runtime.getRuntime().removeShutdownHook(Thread.currentThread());
      return false;
    } catch (IllegalStateException e) {
      return true;
    }
  }
}
