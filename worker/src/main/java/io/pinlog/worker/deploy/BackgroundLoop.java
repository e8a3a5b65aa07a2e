package io.pinlog.worker.deploy;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.pinlog.api.PinlogException;
import io.pinlog.worker.deploy.job.Waits;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats an iteration on a virtual thread. Closing the loop interrupts the iteration. */
public final class BackgroundLoop implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackgroundLoop.class);

  private final Semaphore wakeups = new Semaphore(0);
  private final AtomicReference<CountDownLatch> iterationEnd =
      new AtomicReference<>(new CountDownLatch(1));
  private final Thread thread;
  private volatile boolean closed;
  private volatile String lastError = "";

  /**
   * Creates a loop that has not started.
   *
   * @param retryInterval the delay after an exception
   * @param iteration returns the delay before the next iteration
   */
  public BackgroundLoop(String name, Duration retryInterval, Supplier<Duration> iteration) {
    thread = Thread.ofVirtual().name(name).unstarted(() -> runLoop(name, retryInterval, iteration));
  }

  public void start() {
    thread.start();
  }

  /** Ends the current or the next delay. */
  public void wakeUp() {
    wakeups.release();
  }

  /** Wakes the loop, and waits until an iteration ends or for {@code timeout}. */
  public void awaitIteration(Duration timeout) {
    CountDownLatch latch = requireNonNull(iterationEnd.get());
    wakeUp();
    Waits.awaitLatch(latch, timeout);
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
      } catch (RuntimeException e) {
        String message = PinlogException.from(e).getFailure().getMessage();
        if (!closed && !message.equals(lastError)) {
          LOGGER.warn(
              "{} failed and will be retried: {}",
              name,
              message,
              e instanceof PinlogException ? null : e);
        }
        lastError = message;
      }
      iterationEnd.getAndSet(new CountDownLatch(1)).countDown();
      try {
        if (wakeups.tryAcquire(delay.toMillis(), MILLISECONDS)) {
          wakeups.drainPermits();
        }
      } catch (InterruptedException e) {
        return;
      }
    }
  }
}
