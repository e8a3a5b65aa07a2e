package io.pinlog.worker.deploy;

import io.pinlog.api.PinlogException;
import io.pinlog.worker.deploy.job.Waits;
import io.pinlog.worker.environment.WakeupSignal;
import io.pinlog.worker.environment.WorkerEnvironment;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats an iteration on a virtual thread. Closing the loop interrupts the iteration. */
public final class BackgroundLoop implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BackgroundLoop.class);

  private final WorkerEnvironment environment;
  private final WakeupSignal wakeups;
  private final Thread thread;
  private volatile CompletableFuture<Boolean> iterationEnd = new CompletableFuture<>();
  private volatile boolean closed;
  private volatile String lastError = "";

  /**
   * Creates a loop that has not started.
   *
   * @param retryInterval the delay after an exception
   * @param iteration returns the delay before the next iteration
   */
  public BackgroundLoop(
      WorkerEnvironment environment,
      String name,
      Duration retryInterval,
      Supplier<Duration> iteration) {
    this.environment = environment;
    wakeups = new WakeupSignal(environment);
    thread = Thread.ofVirtual().name(name).unstarted(() -> runLoop(name, retryInterval, iteration));
  }

  public void start() {
    thread.start();
  }

  /** Ends the current or the next delay. */
  public void wakeUp() {
    wakeups.wakeUp();
  }

  /** Wakes the loop, and waits until an iteration ends or for {@code timeout}. */
  public void awaitIteration(Duration timeout) {
    CompletableFuture<?> end = iterationEnd;
    wakeUp();
    Waits.awaitCompletion(environment, end, timeout);
  }

  /** Returns the error message of the last iteration, which is empty if it succeeded. */
  public String getLastError() {
    return lastError;
  }

  @Override
  public void close() {
    closed = true;
    thread.interrupt();
  }

  private void runLoop(String name, Duration retryInterval, Supplier<Duration> iteration) {
    while (!closed) {
      Duration delay = retryInterval;
      try {
        delay = iteration.get();
        lastError = "";
      } catch (RuntimeException | OutOfMemoryError e) {
        String message = PinlogException.from(e).getFailure().getMessage();
        if (!closed && !message.equals(lastError)) {
          LOG.warn(
              "{} failed and will be retried: {}",
              name,
              message,
              e instanceof PinlogException ? null : e);
        }
        lastError = message;
      }
      CompletableFuture<Boolean> end = iterationEnd;
      iterationEnd = new CompletableFuture<>();
      end.complete(true);
      try {
        wakeups.awaitWakeup(delay);
      } catch (InterruptedException e) {
        return;
      }
    }
  }
}
